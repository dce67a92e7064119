"""A stopped cluster's directories are copied to new disks, where it bills further records. The operator then returns to the former directories,
apart from one worker that stays down. Those are no copies, so reads show the former totals. No volume snapshot is involved.

--control restores copies of the former directories."""
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    former_directory, names = f"{work_directory}/former", ["coordinator-0", "ledger-0", "worker-0", "worker-1"]
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.wait_for_copy_probes()
    cluster.stop_cluster()
    os.rename(f"{cluster.directory}/data", former_directory)
    cluster.restore_data(former_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(10, 20)))
    cluster.require_outcomes(20)
    cluster.stop_cluster()
    if IS_CONTROL:
        cluster.restore_data(former_directory, *names)
    else:
        cluster.delete_data(*names)
        for name in names:
            os.rename(f"{former_directory}/{name}", f"{cluster.directory}/data/{name}")
    cluster.start_nodes(*names)
    is_readable = wait_until(cluster.read_audit_totals, 20)
    return report_result("no answer", cluster.read_audit_totals() or "no answer", not is_readable)


run_isolated(run_case)
