"""A file with ids has one billed and one rejected row in each of 5,000 streams. The rejects are dismissed, and the ledger deletes them.

Its reversal exceeds the limit on closed runs, so it must be refused with nothing credited. With --ignore-deleted-rejects, it must credit every billed row."""
import random

from credits_support import JANUARY_TIME, start_cluster, sum_totals
from harness import USAGE_HEADER, Cluster, format_records, report_result, require_condition, run_isolated, wait_until, write_file

STREAM_COUNT = 5000


def has_stored_rejects(cluster: Cluster) -> bool:
    return cluster.read_rows("/v1/rejects?site_id=1&include_closed=1") != []


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory, 'job = "period-totals"\nsettings { ledger_reject_bytes = 262144, checkpoint_interval_millis = 500 }\n')
    path = f"{work_directory}/mistaken.csv"
    write_file(path, USAGE_HEADER + "".join(f"1,{index},0,1,{JANUARY_TIME},1,0\n1,{index},1,1,1769342400,1,0\n" for index in range(STREAM_COUNT)))
    cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(2 * STREAM_COUNT)
    cluster.run_tally("ledger", "dismiss", "--all", check=True)
    # The closed rejects of another site exceed the budget, so that the ledger deletes the oldest ones.
    generator = random.Random(1)
    for index in range(15):
        if not has_stored_rejects(cluster):
            break
        cluster.post_records(format_records([(2, index, sequence, 2, 1769342400, generator.randrange(1 << 40), generator.randrange(1 << 40)) for sequence in range(8000)]))
        cluster.require_outcomes(2 * STREAM_COUNT + 8000 * (index + 1))
        cluster.run_tally("ledger", "dismiss", "--all", check=True, quiet=True)
    require_condition(wait_until(lambda: not has_stored_rejects(cluster), 60), "the closed rejects were not deleted")
    refusal = cluster.run_tally("records", "reverse", "--file", path)
    actual = {"is_refused": f"deleted rejects in {STREAM_COUNT} runs" in refusal.stderr, "refused_bytes": sum_totals(cluster)}
    cluster.run_tally("records", "reverse", "--file", path, "--ignore-deleted-rejects", check=True)
    actual["final_bytes"] = sum_totals(cluster)
    expected = {"is_refused": True, "refused_bytes": STREAM_COUNT, "final_bytes": 0}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
