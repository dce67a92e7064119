"""The operator's cluster.conf of a session-totals cluster omits `state_version`. A coordinator loses its disk, and starts while the other two are down.

Once they run, it must join. --control starts the other coordinators first."""
from core_support import is_running
from harness import IS_CONTROL, Cluster, read_file, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=3, worker_count=2, configuration='job = "session-totals"\nbatch_interval = 200ms')
    cluster.start_cluster()
    cluster.write_configuration()
    names = ["coordinator-0", "coordinator-1", "coordinator-2"]
    cluster.kill_nodes(*names)
    cluster.delete_data("coordinator-0")
    if not IS_CONTROL:
        cluster.start_nodes("coordinator-0")
        require_condition(wait_until(lambda: "Cannot reach coordinator-2" in read_file(f"{cluster.directory}/logs/coordinator-0.log"), 60), "coordinator-0 asked no peer")
    cluster.start_nodes(*reversed(names[0 if IS_CONTROL else 1:]))
    wait_until(lambda: cluster.send_request("coordinator-0", "/ready")[0] == 200 or not is_running(cluster, "coordinator-0"), 60)
    actual = {"is_running": is_running(cluster, "coordinator-0"), "ready_status": cluster.send_request("coordinator-0", "/ready")[0]}
    expected = {"is_running": True, "ready_status": 200}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
