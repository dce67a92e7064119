"""Two of five workers are dead. A spool then sends 100 records with ids that the program chose, and they are published. `awaitPublication` must return.

--control lets the client assign the ids."""
from clients_support import JavaClient, list_site_addresses
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated


def run_case(work_directory):
    client = JavaClient(work_directory)
    cluster = Cluster(work_directory, worker_count=5, coordinator_count=1, partition_count=2)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1, site_id=2)))
    cluster.require_outcomes(1)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("worker-3", "worker-4")
    client.connect_client(list_site_addresses(cluster, "worker-0"), spool_directory=f"{work_directory}/spool")
    client.require_success("send_numbered" if IS_CONTROL else "send_with_ids", record_count=100)
    cluster.require_outcomes(101)
    result = client.run_command("await_publication", timeout_millis=45000)
    log_step(f"feature_level={cluster.read_metric('coordinator-0', 'feature_level')} alarms={cluster.list_alarm_codes()}")
    return report_result("awaitPublication=ok", result, result == "ok")


run_isolated(run_case)
