"""A file with its own ids has 70,000 sequence gaps, which is within max_site_openings_per_hour. Sending it again to the same worker must not count the gaps again,
which would use up the site's limit. Three sends reach one of two workers twice.

--control has 60,000 gaps."""
from clients_support import start_small_cluster
from harness import IS_CONTROL, START_MILLIS, format_records, report_result, run_isolated, write_file

ROW_COUNT = 60_000 if IS_CONTROL else 70_000


def run_case(work_directory):
    cluster, path = start_small_cluster(work_directory), f"{work_directory}/usage.csv"
    write_file(path, format_records([(1, 1, 2 * index, 1000 + index % 20, START_MILLIS, 10, 100) for index in range(ROW_COUNT)]))
    for _ in range(3):
        if cluster.run_tally("send", path, "--publication-timeout=0s", timeout=90).returncode:
            break
    alarm_codes = [code for code in cluster.require_alarm_codes() if "limit" in code]
    return report_result("no limited site", alarm_codes, not alarm_codes)


run_isolated(run_case)
