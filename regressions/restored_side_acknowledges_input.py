"""A worker and a ledger node of different domains are down, and all other nodes start on volume snapshots. When the two return,
the operator puts the current directories back, as history_forked advises. Every acknowledged record must be billed.

--control starts those nodes on their current directories."""
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from operator_support import count_billed_records

STOPPED_NAMES = ("worker-2", "ledger-1")


def run_case(work_directory):
    cluster = Cluster(work_directory, ledger_count=2, coordinator_count=1)
    restored_names = [name for name in cluster.get_names() if name not in STOPPED_NAMES]
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/snapshots", *restored_names)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(100, 400)))
    cluster.require_outcomes(400)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    cluster.kill_nodes(*cluster.get_names())
    if not IS_CONTROL:
        current_directory = f"{work_directory}/current"
        os.makedirs(current_directory)
        for name in restored_names:
            os.rename(f"{cluster.directory}/data/{name}", f"{current_directory}/{name}")
        cluster.restore_volumes(f"{work_directory}/snapshots", *restored_names)
    cluster.start_nodes(*restored_names)
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(400, 500)))[0] == 200, 20)
    log_step(f"is_accepted={is_accepted} alarms={cluster.list_alarm_codes()}")
    cluster.start_cluster(check=False, timeout=30)
    if not IS_CONTROL:
        cluster.stop_cluster()
        cluster.delete_data(*restored_names)
        for name in restored_names:
            os.rename(f"{current_directory}/{name}", f"{cluster.directory}/data/{name}")
        cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100, site_id=2)), timeout=20)
    acknowledged_count = 500 + 100 * is_accepted
    cluster.require_outcomes(500)
    wait_until(lambda: count_billed_records(cluster) == acknowledged_count, 4)
    cluster.run_tally("audit", "reconcile")
    billed_count = count_billed_records(cluster)
    return report_result(f"billed_count={acknowledged_count}", f"billed_count={billed_count} alarms={cluster.list_alarm_codes()}", billed_count == acknowledged_count)


run_isolated(run_case)
