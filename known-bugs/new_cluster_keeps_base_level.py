"""`cluster start` creates a cluster, succeeds, and leaves it at feature level 4, because SIGINT ended an earlier start while the nodes were starting.

With --empty-directory, no start is interrupted, but one data directory exists and is empty, as a mount point does. --control has neither trigger."""
import os
import signal
import subprocess
import sys

from harness import Cluster, IS_CONTROL, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=2)
    if "--empty-directory" in sys.argv:
        os.makedirs(f"{cluster.directory}/data/ledger-0", mode=0o700)
    elif not IS_CONTROL:
        process = subprocess.Popen(cluster.create_command("cluster", "start"), preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        require_condition(wait_until(lambda: os.path.exists(f"{cluster.directory}/data/ledger-0"), 120, 0.01), "ledger-0 has no data directory")
        process.send_signal(signal.SIGINT)
        require_condition(process.wait() != 0, "the start ended before SIGINT")
    cluster.start_cluster()
    level = cluster.read_metric("coordinator-0", "feature_level")
    if level < 5:
        wait_until(cluster.list_alarm_codes, 90)
        log_step(f"alarms={cluster.list_alarm_codes()}")
    return report_result("feature_level=5", f"feature_level={level}", level == 5)


run_isolated(run_case)
