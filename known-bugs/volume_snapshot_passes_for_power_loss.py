"""All workers are restored from a snapshot of their volumes that precedes the last, unplanned records. The cluster starts without an alarm, and lacks those records.

--control does not restore the workers."""
import signal

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    worker_names = cluster.get_names("worker")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0", *worker_names)
    cluster.copy_data(f"{work_directory}/snapshot", *worker_names)
    cluster.signal_nodes(signal.SIGCONT, *worker_names)
    cluster.post_records(format_records(create_records(10, 20)))
    cluster.kill_nodes(*cluster.get_names())
    if not IS_CONTROL:
        cluster.restore_volumes(f"{work_directory}/snapshot", *worker_names)
    cluster.start_cluster(check=False)
    is_billed = cluster.wait_for_outcomes(20, timeout=20)
    codes = cluster.list_alarm_codes()
    return report_result("billed=20, or an alarm", f"billed={cluster.read_audit_totals().get('billed')} alarms={codes}", is_billed or "input_possibly_lost" in codes)


run_isolated(run_case)
