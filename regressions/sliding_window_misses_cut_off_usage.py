"""In a job with sliding windows, a delayed record is late for one of its two windows. The plain export of the reject must bill it in that window alone.

--control delays the record until both windows have closed."""
import collections
import datetime

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until
from time_support import WINDOW_HEADER, correct_rejects, create_small_cluster, get_time_millis, read_time_status


def sum_window_bytes(cluster):
    """Returns the bytes of subscriber 7 in each window, with its adjustment row."""
    totals = collections.Counter()
    for row in cluster.read_rows("/v1/totals"):
        if row["subscriber"] == 7:
            start = row["window_start"]
            totals[start // 1000 if isinstance(start, int) else int(datetime.datetime.fromisoformat(start.replace("Z", "+00:00")).timestamp())] += row["bytes"]
    return [totals[start] for start in sorted(totals)]


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "SlidingUsageJob"))
    cluster.start_cluster()
    start_millis = get_time_millis() // 10_000 * 10_000 - 120_000
    watermark_millis = start_millis + (25_000 if IS_CONTROL else 15_000)
    sequences = []

    def advance_watermark(target_millis):
        sequences.append(len(sequences))
        cluster.post_records(WINDOW_HEADER + f"1,1,{sequences[-1]},8,{target_millis},1\n")
        return (read_time_status(cluster).get("watermark_millis") or 0) >= target_millis

    require_condition(wait_until(lambda: advance_watermark(watermark_millis), 30), "the watermark did not advance within timeout=30 s")
    cluster.post_records(WINDOW_HEADER + f"2,1,0,7,{start_millis + 5},200\n")
    cluster.require_outcomes(len(sequences) + 1)
    log_step(f"rejects={cluster.count_reject_reasons()}")
    correct_rejects(cluster, work_directory)
    actual = sum_window_bytes(cluster)
    return report_result([200, 200], actual, actual == [200, 200])


run_isolated(run_case)
