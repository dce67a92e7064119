"""The archive's store loses the block file of a batch after the latest backup, and keeps its manifests. The cluster must notice that, and take a backup from which a restore has every record.

--control keeps the file."""
import glob
import os

from archive_support import RestoredCluster
from credits_support import create_file, post_usage, start_cluster
from harness import IS_CONTROL, report_result, run_isolated, wait_until


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    cluster = start_cluster(work_directory)
    post_usage(cluster, 0, 1)
    cluster.run_tally("backup", check=True)
    post_usage(cluster, 1, 10)
    if not IS_CONTROL:
        os.remove(max(glob.glob(f"{archive_directory}/blocks/*/*")))
    send_code = cluster.run_tally("send", create_file(work_directory, "usage.csv", [100]), "--assign-ids", "--timeout", "15s").returncode

    def list_archive_alarms():
        """Returns None if the leader does not answer."""
        status = cluster.get_leader_status()
        return [alarm["code"] for alarm in status.get("alarm_details", []) if alarm["code"].startswith(("archive", "backup"))] if status else None

    wait_until(list_archive_alarms, 15)
    alarm_codes = list_archive_alarms()
    wait_until(lambda: list_archive_alarms() == [], 120)
    verify_code = cluster.run_tally("archive", "verify").returncode
    cluster.stop_cluster()
    restored = RestoredCluster(work_directory)
    restore_code = restored.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1", check=False).returncode
    if restore_code == 0:
        restored.start_cluster(check=False)
    is_restored = restore_code == 0 and restored.wait_for_outcomes(3, timeout=30)
    return report_result("is_restored=True",
                         f"is_restored={is_restored} alarms={alarm_codes} send_code={send_code} verify_code={verify_code} restore_code={restore_code}",
                         is_restored)


run_isolated(run_case)
