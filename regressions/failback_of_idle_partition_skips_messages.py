"""A topic of two partitions without ids moves to its mirror. The mirror's source runs with --until-caught-up, but partition 1 gets no message there.
The failback then gives partition 1 an inexact offset, 120 instead of 100. `adopt` must refuse it, because 20 messages would never be billed, and must accept the exact one.

--unread runs no source on the mirror. --second-mirror moves to a further mirror with the offset 80, which would bill 20 messages twice.
--control bills one message of partition 1 from the mirror, and the same command is refused."""
import sys

from connectors_support import GROUP, KafkaCluster, count_billed_records, format_anonymous_message, run_parallel, run_source
from harness import Cluster, IS_CONTROL, report_result, resolve_kafka_class_path, run_isolated

IS_UNREAD, HAS_SECOND_MIRROR = "--unread" in sys.argv and not IS_CONTROL, "--second-mirror" in sys.argv
TOPICS = ("usage", "primary.usage", "third.usage")


def run_case(work_directory):
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)

    def produce_copies(partition, first_index, end_index):
        for topic in TOPICS:
            kafka.produce_messages(topic, [format_anonymous_message(1000 * partition + index) for index in range(first_index, end_index)], partition)

    def adopt_topic(topic, offsets, replaced_topic, end_offsets, check=False):
        return cluster.run_tally("kafka", "adopt", "--bootstrap-server", kafka.bootstrap_servers, "--group", GROUP, "--topic", topic,
                                 "--offsets", offsets, "--replaces", replaced_topic, "--end-offsets", end_offsets, check=check)

    for topic in TOPICS:
        kafka.create_topic(topic, 2)
    for partition in range(2):
        produce_copies(partition, 0, 100)
    run_source(cluster, kafka, "--missing-ids=offset")
    adopt_topic("primary.usage", "0=100,1=100", "usage", "0=100,1=100", check=True)
    end_offsets = [100 if IS_UNREAD else 110, 101 if IS_CONTROL else 100]
    for partition, end_offset in enumerate(end_offsets):
        if end_offset > 100:
            produce_copies(partition, 100, end_offset)
    if not IS_UNREAD:
        run_source(cluster, kafka, "--missing-ids=offset", topic="primary.usage")
    for partition, end_offset in enumerate(end_offsets):
        produce_copies(partition, end_offset, 150)
    cluster.run_tally("kafka", "status")
    topic, wrong_offset = ("third.usage", 80) if HAS_SECOND_MIRROR else ("usage", 120)
    exact_offsets = f"0={end_offsets[0]},1={end_offsets[1]}"
    if adopt_topic(topic, f"0={end_offsets[0]},1={wrong_offset}", "primary.usage", exact_offsets).returncode == 1:
        adopt_topic(topic, exact_offsets, "primary.usage", exact_offsets, check=True)
    source = run_source(cluster, kafka, "--missing-ids=offset", topic=topic)
    cluster.wait_for_outcomes(300, timeout=5)
    billed_count = count_billed_records(cluster)
    return report_result("billed=300", f"billed={billed_count} rejects={cluster.count_reject_reasons()} source_exit_code={source.process.poll()}", billed_count == 300)


resolve_kafka_class_path()
run_isolated(run_case)
