"""A topic of 200 records without ids is billed up to offset 100, and the operator adopts its mirror from offset 80.
The messages at the offsets 79 and 99 are equal, so `adopt` accepts the offset, and 20 records are billed twice.

--control makes every message distinct."""
from connectors_support import GROUP, KafkaCluster, count_billed_records, format_anonymous_message, run_parallel, run_source
from harness import Cluster, IS_CONTROL, report_result, resolve_kafka_class_path, run_isolated


def run_case(work_directory: str) -> bool:
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    messages = [format_anonymous_message(79 if offset == 99 and not IS_CONTROL else offset) for offset in range(200)]
    for topic, message_count in (("usage", 100), ("primary.usage", 200)):
        kafka.create_topic(topic)
        kafka.produce_messages(topic, messages[:message_count])
    run_source(cluster, kafka, "--missing-ids=offset")
    adoption = cluster.run_tally("kafka", "adopt", "--bootstrap-server", kafka.bootstrap_servers, "--group", GROUP, "--topic", "primary.usage",
                                 "--offsets", "0=80", "--replaces", "usage", "--end-offsets", "0=100")
    if adoption.returncode == 1:
        return report_result("billed=200, or a refusal", "a refusal", True)
    run_source(cluster, kafka, "--missing-ids=offset", topic="primary.usage")
    cluster.require_outcomes(200)
    cluster.wait_for_outcomes(220, timeout=10)
    billed_count = count_billed_records(cluster)
    return report_result("billed=200, or a refusal", f"billed={billed_count}", billed_count == 200)


resolve_kafka_class_path()
run_isolated(run_case)
