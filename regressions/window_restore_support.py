"""A restore of the coordinator and the workers of a job with windows."""
import re
import time

from harness import format_job_configuration, report_result, require_condition, wait_until
from time_support import WINDOW_HEADER, create_small_cluster, get_time_millis, sum_totals

PUBLISHED_COUNT, UNPUBLISHED_COUNT, LIVE_COUNT = 2, 100, 10


def post_usage(cluster, first_sequence, record_count=1):
    cluster.post_records(WINDOW_HEADER + "".join(f"1,1,{sequence},1,{get_time_millis()},100\n" for sequence in range(first_sequence, first_sequence + record_count)))


def check_export_after_restore(work_directory, uptime_seconds, sends_export_first=False):
    """The workers acknowledge records that no batch has, uptime_seconds after the start that follows their backup. The operator exports those, restores the
    coordinator and the workers, and resolves the fork. The site continues for longer than the window and its lateness. The export must then bill every record."""
    configuration = format_job_configuration(work_directory, "WindowUsageJob", size="PT1S", lateness="PT5S") + "settings { checkpoint_interval_millis = 600000 }"
    cluster = create_small_cluster(work_directory, configuration)
    backup_directory, output_directory = f"{work_directory}/backup", f"{work_directory}/rescued"
    cluster.start_cluster()
    post_usage(cluster, 0)
    cluster.require_outcomes(1)
    cluster.stop_cluster()
    cluster.copy_data(backup_directory)
    cluster.start_cluster()
    time.sleep(uptime_seconds)
    post_usage(cluster, 1)
    cluster.require_outcomes(PUBLISHED_COUNT)
    cluster.kill_nodes("coordinator-0")
    post_usage(cluster, PUBLISHED_COUNT, UNPUBLISHED_COUNT)
    cluster.stop_cluster()

    cluster.restore_data(backup_directory, "coordinator-0")
    export_arguments = ("cluster", "export-records", "--output", output_directory)
    refusal = cluster.run_tally(*export_arguments)
    cluster.run_tally(*export_arguments, "--after-batch", re.search(r"backup, pass --after-batch (\d+)", refusal.stderr).group(1), check=True)
    cluster.restore_data(backup_directory, *cluster.get_names("worker"))
    cluster.start_cluster(check=False)
    cluster.run_tally("cluster", "resolve-fork", "--yes", check=True)
    require_condition(wait_until(lambda: cluster.read_audit_totals().get("billed") == PUBLISHED_COUNT, 60), f"the resolved cluster does not have billed={PUBLISHED_COUNT}")
    if sends_export_first:
        cluster.run_tally("send", f"{output_directory}/records.csv", check=True)
    for index in range(LIVE_COUNT):
        post_usage(cluster, PUBLISHED_COUNT + UNPUBLISHED_COUNT + index)
        time.sleep(1)
    cluster.require_outcomes(PUBLISHED_COUNT + LIVE_COUNT)
    if not sends_export_first:
        cluster.run_tally("send", f"{output_directory}/records.csv", check=True)
    record_count = PUBLISHED_COUNT + UNPUBLISHED_COUNT + LIVE_COUNT
    # The export repeats one published record. Its block is lost, so it becomes an unverified_duplicate.
    cluster.wait_for_outcomes(record_count + 1)
    expected = {"billed": record_count, "rejects": {"unverified_duplicate": 1}}
    actual = {"billed": sum_totals(cluster, "record_count"), "rejects": cluster.count_reject_reasons()}
    return report_result(expected, actual, actual == expected)
