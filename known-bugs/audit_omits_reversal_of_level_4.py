"""A record is reversed at feature level 4, so it is in no total. `audit record` still reports it as billed.

--control runs at level 5."""
import json

from credits_support import post_usage, start_level_4_cluster, sum_totals
from harness import Cluster, report_result, require_condition, run_isolated


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'archive = "{work_directory}/archive"\njob = "period-totals"\n')
    start_level_4_cluster(cluster)
    post_usage(cluster, 0, 1)
    post_usage(cluster, 1, 10)
    cluster.run_tally("records", "reverse", "1", "1", "0", check=True)
    require_condition(sum_totals(cluster) == 10, "the reversal is not in the totals")
    output = cluster.run_tally("audit", "record", "1", "1", "0", "--format", "jsonl", check=True).stdout
    outcomes = [json.loads(line)["outcome"] for line in output.splitlines()]
    return report_result(["reversed"], outcomes, outcomes == ["reversed"])


run_isolated(run_case)
