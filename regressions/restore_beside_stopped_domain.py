"""Every node but one worker is restored from a backup, and that worker stays down. No read may show the restored totals.
Once that worker and the current directories are back, reads show all records.

--control starts that worker instead of a restored one."""
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    backup_directory = f"{work_directory}/backup"
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.wait_for_copy_probes()
    cluster.stop_cluster()
    cluster.copy_data(backup_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(10, 20)))
    cluster.require_outcomes(20)
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/current")
    cluster.restore_data(backup_directory, "coordinator-0", "ledger-0", "worker-0", "worker-1")
    cluster.start_nodes("coordinator-0", "ledger-0", "worker-0", "worker-2" if IS_CONTROL else "worker-1")
    is_readable = wait_until(cluster.read_audit_totals, 20)
    if is_readable:
        return report_result("no answer", cluster.read_audit_totals(), False)
    cluster.stop_cluster()
    cluster.restore_data(f"{work_directory}/current")
    cluster.start_cluster()
    cluster.require_outcomes(20)
    actual = (cluster.read_audit_totals().get("billed"), "input_possibly_lost" in cluster.list_alarm_codes())
    return report_result((20, False), actual, actual == (20, False))


run_isolated(run_case)
