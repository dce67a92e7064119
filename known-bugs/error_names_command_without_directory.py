"""`credentials issue` fails for a cluster without TLS, and advises `tally cluster init` without `--directory`. As printed, that command acts on another directory.

--control provokes an error whose advised command has the option."""
import os
import re

from harness import Cluster, IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    if IS_CONTROL:
        os.remove(f"{cluster.directory}/cluster.conf")
    result = cluster.run_tally(*(["cluster", "status"] if IS_CONTROL else ["credentials", "issue", "--site", "1"]))
    commands = re.findall(r"tally cluster [^`'\n]+", result.stderr)
    is_correct = bool(commands) and all(f"--directory {cluster.directory}" in command for command in commands)
    return report_result("advised commands with --directory", f"commands={commands}", is_correct)


run_isolated(run_case)
