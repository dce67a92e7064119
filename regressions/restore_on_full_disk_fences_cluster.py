"""A restore lacks the disk space for the coordinators' metadata snapshots, which follow the claim.
It must fail before the claim, and leave the former cluster running. A rehearsal measures the space that the restore needs.

--control gives the restore so little space that it fails during the copy, before the claim."""
import glob
import os
import subprocess

from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def mount_file_system(directory, size_bytes):
    os.makedirs(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory], check=True)


def run_case(work_directory):
    archive_url = f"{work_directory}/archive"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_url}"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    mount_file_system(f"{work_directory}/large", 1 << 29)
    RestoredCluster(f"{work_directory}/large").run_tally("restore", "--rehearse", "--archive", archive_url, check=True)
    usage = os.statvfs(f"{work_directory}/large")
    used_bytes = (usage.f_blocks - usage.f_bfree) * usage.f_frsize
    size_bytes = 4096 if IS_CONTROL else used_bytes - 2 * 4096
    log_step(f"used_bytes={used_bytes} size_bytes={size_bytes}")
    mount_file_system(f"{work_directory}/small", size_bytes)
    result = RestoredCluster(f"{work_directory}/small").restore_archive(archive_url, check=False)
    require_condition(result.returncode != 0, "the restore has succeeded")
    is_fenced = wait_until(lambda: "archive_fenced" in cluster.list_alarm_codes(), 10)
    return report_result("the failed restore leaves the former cluster running",
                         f"alarms={cluster.list_alarm_codes()} restored_files={glob.glob(f'{work_directory}/small/restored/*')}", not is_fenced)


run_isolated(run_case)
