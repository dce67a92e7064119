"""A rehearsal of a running cluster fails if two backups finish during its copy. It must not advise to stop or fence that cluster.

The command is paused with SIGSTOP for 8 s in place of a long copy. --control keeps the default backup_interval_millis."""
import os
import signal
import time

from archive_support import RestoredCluster
from credits_support import start_cluster, start_tally
from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory, f"settings {{ checkpoint_interval_millis = 500, backup_interval_millis = {300000 if IS_CONTROL else 500} }}\n")
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    time.sleep(3)
    cluster.run_tally("backup", check=True)
    rehearsal = RestoredCluster(work_directory, "rehearsal")
    process = start_tally(rehearsal, "restore", "--rehearse", "--archive", f"{work_directory}/archive", "--base-port", "8000")
    require_condition(wait_until(lambda: os.path.exists(f"{rehearsal.directory}/restore-incomplete/cluster.conf.pending"), 60, 0.001), "the copy has not started")
    process.send_signal(signal.SIGSTOP)
    for index in range(1, 17):
        cluster.post_records(format_records(create_records(100 * index, 100 * index + 100)))
        time.sleep(0.5)
    process.send_signal(signal.SIGCONT)
    output = process.communicate(timeout=120)[0]
    return report_result("no advice to stop or fence the cluster", f"exit_code={process.returncode} {output[-400:]}", "--fence-first" not in output)


run_isolated(run_case)
