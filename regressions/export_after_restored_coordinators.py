"""Release 0.3.0's return to a backup loses no record: restore the coordinators, export, restore the other nodes, send the export.

--control exports before it restores any node."""
import re

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    checkpoint_interval_millis = 600000 if IS_CONTROL else 1000
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f"settings {{ checkpoint_interval_millis = {checkpoint_interval_millis} }}")
    backup_directory, output_directory = f"{work_directory}/backup", f"{work_directory}/rescued"
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    backup_batch = cluster.read_rows("/v1/status")[0]["visible_batch"]
    cluster.stop_cluster()
    cluster.copy_data(backup_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(10, 30)))
    cluster.require_outcomes(30)
    require_condition(IS_CONTROL or wait_until(lambda: cluster.read_metric("coordinator-0", "released_batch") > backup_batch, 60), "no later batch was released")
    cluster.stop_cluster()

    export_arguments = ("cluster", "export-records", "--output", output_directory)
    if IS_CONTROL:
        cluster.run_tally(*export_arguments, "--after-batch", str(backup_batch), check=True)
    else:
        cluster.restore_data(backup_directory, "coordinator-0")
        result = cluster.run_tally(*export_arguments)
        if result.returncode != 0:
            cluster.run_tally(*export_arguments, "--after-batch", re.search(r"backup, pass --after-batch (\d+)", result.stderr).group(1), check=True)
    cluster.restore_data(backup_directory)
    cluster.start_cluster()
    cluster.run_tally("send", f"{output_directory}/records.csv")
    cluster.wait_for_outcomes(30, timeout=30)
    billed_count = cluster.read_audit_totals().get("billed")
    return report_result("billed=30", f"billed={billed_count}", billed_count == 30)


run_isolated(run_case)
