"""A source has billed and committed all 100 messages of a topic, and is killed before it has logged that position. As docs/kafka.md advises, the operator runs the source
with --until-caught-up, and adopts a mirror of 200 messages, with the inexact offset 80. That run must log the last message's checksum,
so that `adopt` refuses the offset; otherwise 20 records are billed twice.

--skip passes the offset 120, so 20 records are never billed. --control lets the first source stop cleanly."""
import sys

from connectors_support import GROUP, KafkaCluster, count_billed_records, format_anonymous_message, run_parallel, run_source, start_source
from harness import Cluster, IS_CONTROL, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until

MIRROR_OFFSET = 120 if "--skip" in sys.argv else 80


def adopt_mirror(cluster, kafka, offset):
    return cluster.run_tally("kafka", "adopt", "--bootstrap-server", kafka.bootstrap_servers, "--group", GROUP, "--topic", "primary.usage",
                             "--offsets", f"0={offset}", "--replaces", "usage", "--end-offsets", "0=100")


def run_case(work_directory):
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    for topic, message_count in (("usage", 100), ("primary.usage", 200)):
        kafka.create_topic(topic)
        kafka.produce_messages(topic, map(format_anonymous_message, range(message_count)))
    if IS_CONTROL:
        run_source(cluster, kafka, "--missing-ids=offset")
    else:
        source = start_source(cluster, kafka, "--missing-ids=offset")
        require_condition(wait_until(lambda: kafka.get_committed_offset("usage") == 100, 90, interval=0.01), "the source did not commit offset=100")
        source.stop_process()
    cluster.run_tally("kafka", "status")
    run_source(cluster, kafka, "--missing-ids=offset")
    refusal = adopt_mirror(cluster, kafka, MIRROR_OFFSET)
    if "is not the last billed message" not in refusal.stderr:
        return report_result("a refusal of the offset", f"exit_code={refusal.returncode} {refusal.stderr}", False)
    adoption = adopt_mirror(cluster, kafka, 100)
    require_condition(adoption.returncode == 0, adoption.stderr)
    run_source(cluster, kafka, "--missing-ids=offset", topic="primary.usage")
    wait_until(lambda: count_billed_records(cluster) >= 200, 10)
    billed_count = count_billed_records(cluster)
    return report_result("billed=200", f"billed={billed_count}", billed_count == 200)


resolve_kafka_class_path()
run_isolated(run_case)
