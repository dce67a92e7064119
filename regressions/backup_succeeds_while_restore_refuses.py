"""The store has lost the block file of the last batch, and archive_incomplete is raised. If `tally backup` then exits with 0, a restore must be possible.

--control keeps the block file."""
import glob
import os

from archive_support import RestoredCluster
from credits_support import post_usage, start_cluster
from harness import IS_CONTROL, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    cluster = start_cluster(work_directory)
    post_usage(cluster, 0, 1)
    cluster.run_tally("backup", check=True)
    post_usage(cluster, 1, 10)
    if not IS_CONTROL:
        os.remove(max(glob.glob(f"{archive_directory}/blocks/*/*")))
        require_condition(wait_until(lambda: "archive_incomplete" in cluster.list_alarm_codes(), 20), "archive_incomplete is not raised")
    backup = cluster.run_tally("backup", timeout=90)
    require_condition(backup.returncode == 0 or "a restore would fail" in backup.stderr, f"the backup failed for another reason: {backup.stderr}")
    log_step(f"alarms={cluster.list_alarm_codes()}")
    cluster.kill_nodes(*cluster.get_names())
    restore = RestoredCluster(work_directory).restore_archive(archive_directory, "--workers", "2", "--coordinators", "1", check=False)
    return report_result("a failed backup or a successful restore", f"backup_exit_code={backup.returncode} restore_exit_code={restore.returncode}",
                         backup.returncode != 0 or restore.returncode == 0)


run_isolated(run_case)
