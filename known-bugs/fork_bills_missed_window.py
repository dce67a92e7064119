"""A record is late for one of its two windows, and is corrected. After a fork, it also counts in that window, beside its correction.

--control sends a record that is late for both windows."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, log_step, read_file, report_result, require_condition, run_isolated

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
WINDOW_START_MILLIS = START_MILLIS // 10_000 * 10_000 - 600_000


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "SlidingUsageJob") + "settings { checkpoint_interval_millis = 600000 }")

    def send_record(record_id, offset_seconds, byte_count, outcome_count):
        cluster.post_records(f"{HEADER}{record_id},7,{WINDOW_START_MILLIS + 1000 * offset_seconds},{byte_count}\n")
        cluster.require_outcomes(outcome_count)

    def sum_window_bytes():
        return sum(row["bytes"] for row in cluster.read_rows("/v1/totals"))

    cluster.start_cluster()
    cluster.back_up_coordinator()
    send_record("1,1,0", 25, 1, 1)
    time.sleep(12)
    send_record("1,1,1", 25, 1, 2)
    send_record("1,1,2", 5 if IS_CONTROL else 15, 100, 3)
    reasons = cluster.count_reject_reasons()
    require_condition(reasons, "sequence=2 was not rejected")
    log_step(reasons)
    path = f"{work_directory}/rejects.csv"
    cluster.run_tally("ledger", "rejects", "--site", "1", *([] if IS_CONTROL else ["--reason", "partial_record", "--bill-anyway"]), "--output", path, check=True)
    send_record(",".join(read_file(path).splitlines()[1].split(",")[:3]), 25, 50, 4)
    expected_bytes = sum_window_bytes()
    cluster.run_tally("send", cluster.restore_coordinator_and_resolve_fork(), check=True)
    cluster.require_outcomes(4)
    actual_bytes = sum_window_bytes()
    return report_result(f"bytes={expected_bytes}", actual_bytes, actual_bytes == expected_bytes)


run_isolated(run_case)
