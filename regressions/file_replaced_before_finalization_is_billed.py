"""A cluster at feature level 4 replaces a file before `finalize-upgrade`. A paused `send` of the earlier file continues after the finalization,
and its rows must not be billed beside the replacement.

--control finalizes before both sends."""
import json
import signal

from credits_support import create_file, finish_tally, send_named_file, start_tally, sum_totals
from harness import Cluster, IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from level_4_support import finalize_upgrade, start_at_level_4

ROW_COUNT = 200_000


def read_visible_batch(cluster):
    status, body = cluster.send_request("ledger-0", "/v1/status?wait_for_batch=1&timeout_ms=1000")
    return json.loads(body)["visible_batch"] if status == 200 else 0


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'job = "period-totals"\nbatch_interval = 1s\narchive = "{work_directory}/archive"\n')
    start_at_level_4(cluster)
    if IS_CONTROL:
        finalize_upgrade(cluster)
    path = create_file(work_directory, "wrong.csv", [1000] * ROW_COUNT)
    sender = start_tally(cluster, "send", path, "--assign-ids", "--source-name", "north", "--publication-timeout", "0s")
    require_condition(wait_until(lambda: read_visible_batch(cluster) > 0, 60, interval=0.005), "no batch registered the file")
    sender.send_signal(signal.SIGSTOP)
    require_condition(wait_until(lambda: "north" in cluster.run_tally("files", "list", quiet=True).stdout, 30), "the file was not registered")
    send_named_file(cluster, create_file(work_directory, "right.csv", (1, 2)), "north", "--replace")
    if not IS_CONTROL:
        finalize_upgrade(cluster)
    sender.send_signal(signal.SIGCONT)
    exit_code = finish_tally(sender)
    cluster.wait_for_outcomes(ROW_COUNT + 2, timeout=15)
    total = sum_totals(cluster)
    return report_result("uplink_bytes=3", f"exit_code={exit_code} uplink_bytes={total}", total == 3)


run_isolated(run_case)
