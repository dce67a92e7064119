"""A worker that was down for over 5 s returns while no leader exists. The two live domains must acknowledge input.

Machine B runs the coordinator and worker-1. worker-2 is paused for 9 s, machine B fails, and worker-2 resumes.
--control pauses worker-2 for 2 s. --restart kills and starts worker-2 instead of pausing it."""
import signal
import sys
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    time.sleep(3)
    if "--restart" in sys.argv:
        cluster.kill_nodes("worker-2")
    else:
        cluster.signal_nodes(signal.SIGSTOP, "worker-2")
    time.sleep(2 if IS_CONTROL else 9)
    cluster.kill_nodes("coordinator-0", "worker-1")
    if "--restart" in sys.argv:
        cluster.run_tally("cluster", "start", "--node", "worker-2", timeout=15)
    else:
        cluster.signal_nodes(signal.SIGCONT, "worker-2")
    answers = {}

    def is_acknowledged():
        for name in ("worker-0", "worker-2"):
            answers[name] = cluster.send_request(name, "/v1/records", format_records(create_records(100, 200)), timeout=8)
        return any(status == 200 for status, _ in answers.values())
    is_correct = wait_until(is_acknowledged, 25)
    return report_result("status 200 from two live workers in two domains", answers, is_correct)


run_isolated(run_case)
