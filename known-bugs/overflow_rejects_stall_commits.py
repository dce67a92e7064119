"""A producer omits the ids in 3,000 messages of two records each, and 100 valid records follow. Each such message opens a new stream under the topic's overflow site,
which reaches `max_site_openings_per_hour` (1,000 here). The cluster limits that site, so the rejects and the group's offset wait for hours.

--control puts one record in each message."""
from connectors_support import KafkaCluster, format_anonymous_message, format_message, run_parallel, start_source
from harness import Cluster, IS_CONTROL, log_step, report_result, resolve_kafka_class_path, run_isolated, wait_until

MESSAGE_COUNT = 3000


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration="settings.max_site_openings_per_hour = 1000\n")
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    kafka.produce_messages("usage", ["\n".join([format_anonymous_message(index)] * (1 if IS_CONTROL else 2)) for index in range(MESSAGE_COUNT)])
    end_offset = kafka.produce_messages("usage", map(format_message, range(100))) + 1
    source = start_source(cluster, kafka, "--missing-ids=reject")
    for _ in range(4):
        wait_until(lambda: kafka.get_committed_offset("usage") == end_offset, 15)
        log_step(f"committed_offset={kafka.get_committed_offset('usage')}", cluster.read_audit_totals(), cluster.list_alarm_codes())
    source.print_log(4)
    committed_offset = kafka.get_committed_offset("usage")
    return report_result(f"committed_offset={end_offset}", f"committed_offset={committed_offset}", committed_offset == end_offset)


resolve_kafka_class_path()
run_isolated(run_case)
