"""A rehearsal of a running cluster fails if two backups finish during its copy. It must not advise to stop or fence that cluster.

hung_rename.c blocks the command at the start of its copy until its backup is replaced. --control keeps the default backup_interval_millis."""
import glob
import os
import time

from archive_support import RestoredCluster, preload_library
from credits_support import start_cluster, start_tally
from harness import IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory, f"settings {{ checkpoint_interval_millis = 500, backup_interval_millis = {300000 if IS_CONTROL else 500} }}\n")
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    time.sleep(3)
    cluster.run_tally("backup", check=True)
    rehearsal = RestoredCluster(work_directory, "rehearsal")
    pending_path, flag_path = f"{rehearsal.directory}/restore-incomplete/cluster.conf.pending", f"{work_directory}/hung"
    preload_library(work_directory, "hung_rename")
    os.environ.update(HUNG_RENAME_TARGET=pending_path, HUNG_FLAG_PATH=flag_path)
    write_file(flag_path, "")
    process = start_tally(rehearsal, "restore", "--rehearse", "--archive", f"{work_directory}/archive", "--base-port", "8000")
    require_condition(wait_until(lambda: os.path.exists(pending_path), 60), "the copy has not started")
    backup_paths = [path for path in glob.glob(f"{work_directory}/archive/backups/**", recursive=True) if os.path.isfile(path)]
    log_step(f"backup_paths={backup_paths}")
    for index in range(1, 17):
        cluster.post_records(format_records(create_records(100 * index, 100 * index + 100)))
        time.sleep(0.5)
    require_condition(IS_CONTROL or wait_until(lambda: not any(map(os.path.exists, backup_paths)), 120), f"backup_paths={backup_paths} were not replaced")
    os.remove(flag_path)
    output = process.communicate(timeout=120)[0]
    has_outcome = process.returncode == 0 if IS_CONTROL else "was replaced by later backups" in output
    return report_result("no advice to stop or fence the cluster", f"exit_code={process.returncode} {output[-400:]}", has_outcome and "--fence-first" not in output)


run_isolated(run_case)
