"""Two `records reverse` commands of one record overlap. The record is credited once, but each command reports that it has reversed it.

SIGSTOP stands for a long replay. --control runs the commands one after the other."""
import re
import signal

from credits_support import post_usage, start_cluster, start_tally, sum_totals
from harness import IS_CONTROL, report_result, require_condition, run_isolated
from reversal_support import start_paused_lookup

ARGUMENTS = ("records", "reverse", "1", "1", "0")


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory)
    post_usage(cluster, 0, 100)
    post_usage(cluster, 1, 5)
    process = None if IS_CONTROL else start_paused_lookup(cluster, f"{work_directory}/archive", *ARGUMENTS)
    outputs = [cluster.run_tally(*ARGUMENTS, check=True).stdout]
    process = process or start_tally(cluster, *ARGUMENTS)
    process.send_signal(signal.SIGCONT)
    outputs.append(process.communicate(timeout=120)[0])
    require_condition(sum_totals(cluster) == 5, "the record was not credited exactly once")
    reversed_count = sum(int(re.search(r"(\d+) reversed,", output)[1]) for output in outputs)
    return report_result("reversed_count=1", f"reversed_count={reversed_count}", reversed_count == 1)


run_isolated(run_case)
