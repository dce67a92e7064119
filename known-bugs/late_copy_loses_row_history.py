"""A cluster starts with one ledger disk empty, and the hot copy's node 15 s later. The shard has been rebuilt, and its past rows answer 410.

--control starts all nodes together."""
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, ledger_count=2, coordinator_count=1, worker_count=2, configuration="settings { checkpoint_interval_millis = 2000 }")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(wait_until(lambda: cluster.get_leader_status().get("lineage_batch_count") == 0, 60) and cluster.wait_for_replication(), "no release")
    cluster.kill_nodes(*cluster.get_names())
    cluster.delete_data("ledger-0")
    if not IS_CONTROL:
        cluster.start_nodes("coordinator-0", "ledger-0", "worker-0", "worker-1")
        time.sleep(15)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    require_condition(cluster.wait_for_replication(), "fully_replicated stays false")
    status, body = cluster.send_request("ledger-1", "/v1/batches/1/rows")
    require_condition(status in (200, 410), f"status={status} {body}")
    return report_result("status=200", f"status={status}", status == 200)


run_isolated(run_case)
