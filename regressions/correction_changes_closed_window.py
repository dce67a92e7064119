"""A job has closeBy(Window.START). The operator closes the keys through the start of a window, and then sends the correction of a late record
of that window. It must be rejected, but it counts in the adjustment row, whose window_start is 1 ms above the bound.

--control closes through the start of the next window."""
import datetime

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until
from time_support import WINDOW_HEADER, correct_rejects, create_small_cluster, get_time_millis, read_time_status


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "ClosingWindowJob"))
    cluster.start_cluster()
    start_millis = get_time_millis() // 10_000 * 10_000 - 60_000
    cluster.post_records(WINDOW_HEADER + f"1,1,0,7,{start_millis + 5},900\n")
    cluster.require_outcomes(1)
    sequences = [0]

    def advance_watermark():
        sequences.append(len(sequences))
        cluster.post_records(WINDOW_HEADER + f"1,1,{sequences[-1]},8,{get_time_millis()},1\n")
        return (read_time_status(cluster).get("watermark_millis") or 0) > start_millis + 30_000

    require_condition(wait_until(advance_watermark, 30), "the watermark did not advance within timeout=30 s")
    cluster.post_records(WINDOW_HEADER + f"2,1,0,7,{start_millis + 6},200\n")
    cluster.require_outcomes(len(sequences) + 1)
    require_condition(cluster.count_reject_reasons() == {"late": 1}, "the record of site_id=2 is not late")
    bound = datetime.datetime.fromtimestamp(start_millis // 1000 + (10 if IS_CONTROL else 0), datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    cluster.run_tally("job", "upgrade", "--job-option", f"closed_through={bound}", check=True)
    correct_rejects(cluster, work_directory)
    cluster.require_outcomes(len(sequences) + 2)
    rows = [row for row in cluster.read_rows("/v1/totals") if row["subscriber"] == 7]
    log_step(f"rows={rows} rejects={cluster.count_reject_reasons()}")
    byte_count = sum(row["bytes"] for row in rows)
    return report_result("bytes=900 in the closed window", f"bytes={byte_count}", byte_count == 900)


run_isolated(run_case)
