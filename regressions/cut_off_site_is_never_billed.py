"""Site 2 is cut off for longer than watermark_idle_timeout and the allowed lateness, while site 1 continues. The records that it
kept become late, and their corrections are late again. The timeout is lowered to 5 s, and the windows are 2 s long, only to save time.

--control sends the records of site 2 at once."""
import time

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated
from time_support import WINDOW_HEADER, correct_rejects, create_small_cluster, get_time_millis, sum_totals

SECOND_COUNT = 16


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "WindowUsageJob", size="PT2S", lateness="PT2S", watermark_idle_timeout="PT5S"))
    cluster.start_cluster()
    kept_lines = []
    for sequence in range(SECOND_COUNT):
        lines = [f"{site_id},1,{sequence},{site_id},{get_time_millis()},100\n" for site_id in (1, 2)]
        if sequence > 0 and not IS_CONTROL:
            kept_lines.append(lines.pop())
        cluster.post_records(WINDOW_HEADER + "".join(lines))
        time.sleep(1)
    if kept_lines:
        cluster.post_records(WINDOW_HEADER + "".join(kept_lines))
    cluster.require_outcomes(2 * SECOND_COUNT)
    log_step(f"rejects={cluster.count_reject_reasons()}")
    if cluster.count_reject_reasons():
        correct_rejects(cluster, work_directory)
    expected = {"billed": 2 * SECOND_COUNT, "rejects": {}}
    actual = {"billed": sum_totals(cluster, "record_count"), "rejects": cluster.count_reject_reasons()}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
