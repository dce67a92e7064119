"""A file is replaced, and every metadata log is lost. `cluster export-records` cannot tell the reversed records, so it must refuse without --ignore-reversals.

--control sends only the second file, and needs no option."""
import os

from credits_support import create_file, send_named_file, start_cluster
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster = start_cluster(work_directory, 'job = "period-totals"\nsettings.checkpoint_interval_millis = 600000\n')
    if not IS_CONTROL:
        send_named_file(cluster, create_file(work_directory, "wrong.csv", (1000, 2000)), "north")
    send_named_file(cluster, create_file(work_directory, "right.csv", (1, 2)), "north", *(() if IS_CONTROL else ("--replace",)))
    cluster.stop_cluster()
    cluster.delete_data(*cluster.get_names("coordinator"), *cluster.get_names("ledger"))
    arguments = ("cluster", "export-records", "--skip-missing", "--output", f"{work_directory}/rescued")
    result = cluster.run_tally(*arguments)
    is_refused = result.returncode != 0 and "--ignore-reversals" in result.stderr and not os.path.exists(f"{work_directory}/rescued")
    if is_refused:
        cluster.run_tally(*arguments, "--ignore-reversals", check=True)
    return report_result(f"is_refused={not IS_CONTROL}", f"is_refused={is_refused} exit_code={result.returncode}", result.returncode == 0 if IS_CONTROL else is_refused)


run_isolated(run_case)
