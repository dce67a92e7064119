"""After a move of the archive, `records reverse ID` must count a record of the former store as unknown, and only an unused id as not billed.

--control leaves the move out."""
import json

from credits_support import post_usage, start_cluster, sum_totals
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory, 'job = "period-totals"\nsettings.checkpoint_interval_millis = 2000\n')
    post_usage(cluster, 0, 100)
    if not IS_CONTROL:
        cluster.run_tally("archive", "pause", check=True)
        cluster.run_tally("archive", "enable", f"{work_directory}/next-archive", check=True)
    cluster.run_tally("backup", check=True)
    post_usage(cluster, 1, 5)
    results = [json.loads(cluster.run_tally("records", "reverse", "1", "1", sequence, "--json").stdout) for sequence in ("0", "1", "2")]
    actual = [[name for name in ("reversed", "not_billed", "unknown") if result[name]] for result in results], sum_totals(cluster)
    expected = [["reversed" if IS_CONTROL else "unknown"], ["reversed"], ["not_billed"]], 0 if IS_CONTROL else 100
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
