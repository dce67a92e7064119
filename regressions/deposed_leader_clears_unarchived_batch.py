"""The leader is paused and deposed. The archive is then paused, and a record is rejected. When the former leader continues,
GET /v1/rejects must still give the unarchived reject its own id, and not that of its correction.

--control kills the former leader instead."""
import collections
import signal
import time

from harness import IS_CONTROL, START_MILLIS, Cluster, format_records, log_step, report_result, require_answer, require_condition, run_isolated, wait_until

ROUND_COUNT = 4


def read_rejects(cluster: Cluster) -> tuple[int, str] | None:
    answer = cluster.send_request("ledger-0", "/v1/rejects")
    return answer if answer[0] == 200 else None


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, worker_count=2, configuration=f'job = "period-totals"\narchive = "{work_directory}/archive"\nbatch_interval = 200ms\n')
    cluster.start_cluster()
    cluster.run_tally("backup", check=True)
    changed_count = 0
    for sequence in range(ROUND_COUNT):
        former = cluster.require_leader_status()["name"]
        cluster.signal_nodes(signal.SIGSTOP, former)
        require_condition(wait_until(lambda: cluster.get_leader_status().get("name", former) != former, 30), "no other leader")
        cluster.run_tally("archive", "pause", check=True, quiet=True)
        cluster.post_records(format_records([(9, 1, sequence, 1000, START_MILLIS, 1 << 51, 100)]))
        cluster.require_outcomes(sequence + 1)
        time.sleep(1)
        expected = require_answer(lambda: read_rejects(cluster), "ledger-0 does not answer /v1/rejects")
        if IS_CONTROL:
            cluster.kill_nodes(former)
        else:
            cluster.signal_nodes(signal.SIGCONT, former)
        answers, deadline = collections.defaultdict(list), time.monotonic() + 3
        while time.monotonic() < deadline:
            answers[cluster.send_request("ledger-0", "/v1/rejects")].append(time.monotonic())
        for answer, times in answers.items():
            if answer[0] == 200 and answer != expected:
                changed_count += len(times)
                log_step(f"for {times[-1] - times[0]:.3f} s: {answer[1].splitlines()[-1]}\ninstead of: {expected[1].splitlines()[-1]}")
        log_step(f"round={sequence} answer_counts={[(answer[0], len(times)) for answer, times in answers.items()]}")
        if IS_CONTROL:
            cluster.start_nodes(former)
        cluster.run_tally("archive", "resume", check=True, quiet=True)
        cluster.wait_for_replication(20)
    return report_result("changed_count=0", f"changed_count={changed_count}", changed_count == 0)


run_isolated(run_case)
