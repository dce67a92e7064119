"""A fenced worker acknowledges input with a worker that runs on an empty directory while no coordinator does. That worker then gets its
former directory back, which claims the fence, so the fenced worker is removed with the only copy.

--control keeps the new directory. --old-directory uses a copy from before the fence instead of an empty directory."""
import signal
import sys
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("worker-2")
    cluster.signal_nodes(signal.SIGSTOP, "worker-1")
    cluster.copy_data(f"{work_directory}/old", "worker-1")
    cluster.signal_nodes(signal.SIGCONT, "worker-1")
    time.sleep(15)
    cluster.kill_nodes("coordinator-0")
    cluster.start_nodes("worker-2")
    time.sleep(3)
    cluster.kill_nodes("worker-0", "worker-1")
    cluster.copy_data(f"{work_directory}/former", "worker-1")
    cluster.delete_data("worker-1")
    if "--old-directory" in sys.argv:
        cluster.restore_data(f"{work_directory}/old", "worker-1")
    cluster.start_nodes("worker-1")
    cluster.post_records(format_records(create_records(100, 200)), names=["worker-2"])
    cluster.kill_nodes("worker-1", "worker-2")
    if not IS_CONTROL:
        cluster.restore_data(f"{work_directory}/former", "worker-1")
    cluster.start_nodes("coordinator-0", "worker-0", "worker-1")
    removal = cluster.run_tally("cluster", "remove-worker", "worker-2", timeout=40)
    if removal.returncode != 0:
        cluster.start_nodes("worker-2")
    is_billed = cluster.wait_for_outcomes(200, timeout=15)
    return report_result("billed=200", f"billed={cluster.read_audit_totals().get('billed')} removal_exit_code={removal.returncode} alarms={cluster.list_alarm_codes()}", is_billed)


run_isolated(run_case)
