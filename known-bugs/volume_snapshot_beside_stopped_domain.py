"""Every node but one worker is restored from a snapshot of its volume, and that worker stays down. Reads show the restored totals.

--control starts that worker instead of a restored one."""
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    backup_directory = f"{work_directory}/backup"
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.stop_cluster()
    cluster.copy_data(backup_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(10, 20)))
    cluster.require_outcomes(20)
    cluster.stop_cluster()
    cluster.restore_volumes(backup_directory, "coordinator-0", "ledger-0", "worker-0", "worker-1")
    cluster.start_nodes("coordinator-0", "ledger-0", "worker-0", "worker-2" if IS_CONTROL else "worker-1")
    is_readable = wait_until(cluster.read_audit_totals, 20)
    return report_result("no answer", cluster.read_audit_totals() or "no answer", not is_readable)


run_isolated(run_case)
