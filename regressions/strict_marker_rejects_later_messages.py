"""One Kafka message has the field tallystream_strict, as a row of an exported records.csv has. The source then rejects every later valid message of every site,
also those without an unknown field, and the rejects use up their ids.

--control gives that message another unknown field instead."""
from connectors_support import KafkaCluster, format_message, run_parallel, run_source
from harness import IS_CONTROL, Cluster, log_step, report_result, resolve_kafka_class_path, run_isolated

LATER_COUNT = 100


def run_case(work_directory):
    cluster, kafka = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=2), KafkaCluster(work_directory)
    run_parallel(cluster.start_cluster, kafka.start_cluster)
    kafka.create_topic("usage")
    marker_name = "exported" if IS_CONTROL else "tallystream_strict"
    kafka.produce_messages("usage", [format_message(0, site_id=1, rating_group=0, cell_name="north"), format_message(0, site_id=2, rating_group=0, **{marker_name: ""}),
                                     *(format_message(sequence, site_id=3, rating_group=0) for sequence in range(LATER_COUNT))])
    run_source(cluster, kafka)
    cluster.require_outcomes(LATER_COUNT + 2)
    rejects = [row for row in cluster.require_rows("/v1/rejects") if "offset=1 " not in row["reason"]]
    log_step(rejects[-1:])
    return report_result("0 rejects of site 3", f"{len(rejects)} rejects, {cluster.read_audit_totals()}", not rejects)


resolve_kafka_class_path()
run_isolated(run_case)
