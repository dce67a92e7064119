"""In a job whose windows start every millisecond, a delayed record is rejected as late. Its correction is late again, so it is never billed.

--control uses windows of 2 ms."""
from harness import IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, wait_until
from time_support import WINDOW_HEADER, correct_rejects, create_small_cluster, get_time_millis, read_time_status


def run_case(work_directory: str) -> bool:
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "WindowUsageJob", size="PT0.002S" if IS_CONTROL else "PT0.001S"))
    cluster.start_cluster()
    delayed_millis, record_count = get_time_millis() - 120_000, 0

    def advance_watermark() -> bool:
        nonlocal record_count
        cluster.post_records(f"{WINDOW_HEADER}1,1,{record_count},8,{delayed_millis + 60_000},1\n")
        record_count += 1
        return (read_time_status(cluster).get("watermark_millis") or 0) >= delayed_millis + 30_000

    require_condition(wait_until(advance_watermark, 90), "the watermark did not advance within timeout=90 s")
    cluster.post_records(f"{WINDOW_HEADER}2,1,0,7,{delayed_millis},200\n")
    cluster.require_outcomes(record_count + 1)
    require_condition(cluster.count_reject_reasons() == {"late": 1}, "the delayed record is not late")
    correct_rejects(cluster, work_directory)
    cluster.require_outcomes(record_count + 2)
    byte_count = sum(row["bytes"] for row in cluster.require_rows("/v1/totals") if row["subscriber"] == 7)
    return report_result("bytes=200", f"bytes={byte_count} rejects={cluster.count_reject_reasons()}", byte_count == 200)


run_isolated(run_case)
