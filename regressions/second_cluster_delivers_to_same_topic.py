"""Two clusters deliver equally named outputs to one topic. docs/events.md says that this cannot happen, because a delivery exits when it finds later events than
its cursor. A delivery without a stored cursor skips that check, so the second one writes its events under the keys that the first has used, and exits with 0.

--control gives the second cluster a topic of its own."""
from assumptions_support import KafkaCluster
from harness import Cluster, IS_CONTROL, create_records, format_job_configuration, format_records, read_file, report_result, require_condition, resolve_kafka_class_path, run_isolated, write_file

RECORD_COUNT = 100


def deliver_from_new_cluster(work_directory, job_lines, kafka, site_id, topic):
    cluster = Cluster(f"{work_directory}/region-{site_id}", worker_count=2, coordinator_count=1, configuration=job_lines)
    write_file(f"{cluster.directory}/cluster.conf", read_file(f"{cluster.directory}/cluster.conf").replace('"known"', f'"region-{site_id}"'))
    cluster.start_cluster()
    cluster.post_records(format_records([(*record[:6], site_id) for record in create_records(0, RECORD_COUNT, site_id)]))
    cluster.require_outcomes(RECORD_COUNT)
    exit_code = cluster.run_tally("deliver", "--bootstrap-server", kafka.bootstrap_servers, "--topic", topic, "--until-caught-up").returncode
    cluster.kill_nodes(*cluster.get_names())
    return exit_code


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    kafka.start_cluster("alerts")
    require_condition(kafka.run_tool("create", "other-alerts", "1").returncode == 0, "the second topic was not created")
    job_lines = format_job_configuration(work_directory, "RecordEventJob")
    require_condition(deliver_from_new_cluster(work_directory, job_lines, kafka, 1, "alerts") == 0, "the first delivery failed")
    deliver_from_new_cluster(work_directory, job_lines, kafka, 2, "other-alerts" if IS_CONTROL else "alerts")
    messages = kafka.read_messages("alerts")
    repeated_count = len(messages) - len(dict(messages))
    return report_result("repeated_key_count=0", f"repeated_key_count={repeated_count} message_count={len(messages)}", repeated_count == 0)


resolve_kafka_class_path()
run_isolated(run_case)
