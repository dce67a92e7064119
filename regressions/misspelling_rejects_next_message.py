"""After an upgrade has appended two fields, one Kafka message misspells both. The source also rejects the next valid message with an unknown field, of another site,
for a name that it does not have.

--control misspells only one field."""
import json

from connectors_support import KafkaCluster, run_parallel, run_source
from harness import IS_CONTROL, Cluster, format_job_configuration, log_step, report_result, resolve_kafka_class_path, run_isolated


def format_record(site_id, **other_fields):
    return json.dumps({"site_id": site_id, "stream_id": 1, "sequence": 0, "account": 1, "amount": 1} | other_fields)


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=2, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    kafka = KafkaCluster(work_directory)
    run_parallel(cluster.start_cluster, kafka.start_cluster)
    kafka.create_topic("usage")
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    kafka.produce_messages("usage", [format_record(1, surchage=3, **{"note" if IS_CONTROL else "notes": "x"}), format_record(2, cell_name="north")])
    run_source(cluster, kafka)
    cluster.require_outcomes(2)
    rejects = cluster.require_rows("/v1/rejects?site_id=2")
    log_step([row["reason"] for row in rejects])
    return report_result("0 rejects of site 2", f"{len(rejects)} rejects", not rejects)


resolve_kafka_class_path()
run_isolated(run_case)
