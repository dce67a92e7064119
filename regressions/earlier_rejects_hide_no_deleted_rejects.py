"""Site 1 has 300 open rejects. A later file of that site has a rejected row in each of 300 streams. Only those rejects are exported, dismissed and deleted.
The file is then reversed. The earlier rejects must not hide the deletion, so the corrected export must bill nothing."""
import random

from credits_support import JANUARY_TIME, start_cluster, sum_totals
from harness import USAGE_HEADER, format_records, read_file, report_result, require_condition, run_isolated, wait_until, write_file

STREAM_COUNT = 300


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory, 'job = "period-totals"\nsettings { ledger_reject_bytes = 131072, checkpoint_interval_millis = 500 }\n')
    path, rejects_path = f"{work_directory}/mistaken.csv", f"{work_directory}/rejects.csv"
    for byte_count in (0, 1):
        cluster.post_records(format_records([(1, STREAM_COUNT, sequence, 1, 1769342400000, byte_count, 0) for sequence in range(STREAM_COUNT)]))
        cluster.require_outcomes((byte_count + 1) * STREAM_COUNT)
    write_file(path, USAGE_HEADER + "".join(f"1,{index},0,1,{JANUARY_TIME},1,0\n1,{index},1,1,1769342400,1,0\n" for index in range(STREAM_COUNT)))
    cluster.run_tally("send", path, check=True)
    outcome_count = 4 * STREAM_COUNT
    cluster.require_outcomes(outcome_count)
    reason = next(reason for reason in cluster.count_reject_reasons() if reason != "sequence_conflict")
    cluster.run_tally("ledger", "rejects", "--reason", reason, "--output", rejects_path, check=True)
    cluster.run_tally("ledger", "dismiss", "--reason", reason, check=True)

    def has_only_earlier_rejects() -> bool:
        return len(cluster.read_rows("/v1/rejects?site_id=1&include_closed=1") or []) == STREAM_COUNT

    # The closed rejects of another site exceed the budget, so that the ledger deletes the oldest ones.
    generator = random.Random(1)
    for index in range(20):
        if not has_only_earlier_rejects():
            cluster.post_records(format_records([(2, index, sequence, 2, 1769342400, generator.randrange(1 << 40), generator.randrange(1 << 40)) for sequence in range(3000)]))
            outcome_count += 3000
            cluster.require_outcomes(outcome_count)
            cluster.run_tally("ledger", "dismiss", "--site", "2", check=True, quiet=True)
    require_condition(wait_until(has_only_earlier_rejects, 60), "the closed rejects were not deleted")
    cluster.run_tally("records", "reverse", "--file", path, check=True)
    write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME))
    cluster.run_tally("send", rejects_path, "--publication-timeout=90s")
    expected, actual = (0, STREAM_COUNT), (sum_totals(cluster), cluster.count_reject_reasons().get("file_reversed"))
    return report_result(f"(uplink_bytes, file_reversed)={expected}", actual, actual == expected)


run_isolated(run_case)
