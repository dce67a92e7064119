"""The operator's cluster.conf of a session-totals cluster omits `state_version`. A coordinator loses its disk, and starts while the other two are down.

Once they run, it must join. It exits instead, with the exit code of an invalid configuration. --control starts the other coordinators first."""
from core_support import is_running
from harness import IS_CONTROL, Cluster, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=3, worker_count=2, configuration='job = "session-totals"\nbatch_interval = 200ms')
    cluster.start_cluster()
    cluster.write_configuration()
    names = ["coordinator-0", "coordinator-1", "coordinator-2"]
    cluster.kill_nodes(*names)
    cluster.delete_data("coordinator-0")
    for name in reversed(names) if IS_CONTROL else names:
        cluster.run_tally("cluster", "start", "--node", name, timeout=60)
        wait_until(lambda: cluster.send_request(name, "/health")[0] == 200 or not is_running(cluster, name), 60)
    has_exited = bool(wait_until(lambda: not is_running(cluster, "coordinator-0"), 30))
    return report_result("has_exited=False", f"has_exited={has_exited}", not has_exited)


run_isolated(run_case)
