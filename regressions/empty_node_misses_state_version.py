"""The operator's cluster.conf of a session-totals cluster omits `state_version`. A worker loses its disk, and starts while the coordinator is down.

Once the coordinator runs, the worker must join. --control starts the coordinator first."""
from core_support import collect_exit_codes, is_running
from harness import Cluster, IS_CONTROL, USAGE_HEADER, log_step, read_file, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration='job = "session-totals"\nbatch_interval = 200ms')
    cluster.start_cluster()
    header = f"{USAGE_HEADER.strip()},session_id,session_start_date,rating_group\n"
    cluster.post_records(f"{header}1,1,0,1000,2026-01-10T00:00:00Z,100,0,s0,2026-01-10,0\n")
    cluster.require_outcomes(1)
    cluster.write_configuration()
    cluster.kill_nodes("coordinator-0", "worker-1")
    cluster.delete_data("worker-1")
    for name in ["coordinator-0", "worker-1"] if IS_CONTROL else ["worker-1", "coordinator-0"]:
        cluster.run_tally("cluster", "start", "--node", name, timeout=30)
    wait_until(lambda: not is_running(cluster, "worker-1"), 10)
    log_step(f"is_running={is_running(cluster, 'worker-1')}", read_file(f"{cluster.directory}/logs/worker-1.log")[-250:])
    is_replicated = bool(cluster.wait_for_replication(10))
    actual = {"exit_codes": collect_exit_codes(cluster), "is_replicated": is_replicated}
    expected = {"exit_codes": {}, "is_replicated": True}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
