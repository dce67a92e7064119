"""A worker and a ledger node of different domains are down, and all other nodes are restored from volume snapshots. coordinator-2 starts late, so no leader is elected.
When the three have started, the operator puts the current directories back, as history_forked advises. Every acknowledged record must be billed.

--control starts the other nodes on their current directories. --copy restores file by file (cp -a) instead of volumes.
--resolve runs resolve-fork first, and puts the directories back only if it refuses."""
import os
import sys

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from operator_support import count_billed_records

STOPPED_NAMES = ("coordinator-2", "worker-2", "ledger-1")


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, ledger_count=2)
    restored_names = [name for name in cluster.get_names() if name not in STOPPED_NAMES[1:]]
    current_directory = f"{work_directory}/current"
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    cluster.wait_for_copy_probes()
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/snapshots", *restored_names)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(100, 400)))
    cluster.require_outcomes(400)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    cluster.kill_nodes(*cluster.get_names())
    if not IS_CONTROL:
        os.makedirs(current_directory)
        for name in restored_names:
            os.rename(f"{cluster.directory}/data/{name}", f"{current_directory}/{name}")
        (cluster.restore_data if "--copy" in sys.argv else cluster.restore_volumes)(f"{work_directory}/snapshots", *restored_names)
    cluster.start_nodes(*(name for name in restored_names if name not in STOPPED_NAMES))
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(400, 500)))[0] == 200, 25)
    log_step(f"is_accepted={is_accepted} has_leader={bool(cluster.get_leader_status())}")
    cluster.start_cluster(check=False, timeout=40)
    log_step(f"alarms={cluster.get_leader_status().get('alarm_details')}")
    if not IS_CONTROL and not ("--resolve" in sys.argv and cluster.run_tally("cluster", "resolve-fork", "--yes").returncode == 0):
        cluster.stop_cluster()
        cluster.delete_data(*restored_names)
        for name in restored_names:
            os.rename(f"{current_directory}/{name}", f"{cluster.directory}/data/{name}")
        cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100, site_id=2)), timeout=40)
    acknowledged_count = 500 + 100 * is_accepted
    cluster.require_outcomes(500)
    wait_until(lambda: count_billed_records(cluster) == acknowledged_count, 15)
    cluster.run_tally("audit", "reconcile")
    billed_count = count_billed_records(cluster)
    return report_result(f"billed_count={acknowledged_count}", f"billed_count={billed_count} alarms={cluster.list_alarm_codes()}", billed_count == acknowledged_count)


run_isolated(run_case)
