"""All workers are restored from a copy of their files that precedes the last, unplanned records. The cluster must report a possible loss.

--control does not restore the workers."""
import signal

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    worker_names = cluster.get_names("worker")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.wait_for_copy_probes()
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0", *worker_names)
    cluster.copy_data(f"{work_directory}/snapshot", *worker_names)
    cluster.signal_nodes(signal.SIGCONT, *worker_names)
    cluster.post_records(format_records(create_records(10, 20)))
    cluster.kill_nodes(*cluster.get_names())
    if not IS_CONTROL:
        cluster.restore_data(f"{work_directory}/snapshot", *worker_names)
    cluster.start_cluster(check=False)
    wait_until(lambda: cluster.read_audit_totals().get("billed") == 20 or "input_possibly_lost" in cluster.list_alarm_codes(), 40)
    billed_count, codes = cluster.read_audit_totals().get("billed"), cluster.list_alarm_codes()
    is_reported = "input_possibly_lost" in codes
    return report_result("billed=20 without an alarm" if IS_CONTROL else "input_possibly_lost", f"billed={billed_count} alarms={codes}",
                         billed_count == 20 and not is_reported if IS_CONTROL else is_reported)


run_isolated(run_case)
