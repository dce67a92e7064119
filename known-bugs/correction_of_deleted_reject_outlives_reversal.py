"""A file with ids has a rejected row, which is corrected. The ledger deletes the closed reject, and the file is then reversed.
The command exits with 1, and the correction stays billed.

The two settings and the other site's rejects only shorten the wait for the deletion. --control leaves out those rejects."""
import random

from credits_support import JANUARY_TIME, start_cluster, sum_totals
from harness import IS_CONTROL, USAGE_HEADER, format_records, read_file, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory, 'job = "period-totals"\nsettings { ledger_reject_bytes = 65536, checkpoint_interval_millis = 500 }\n')

    def is_reject_deleted() -> bool:
        return cluster.read_rows("/v1/rejects?site_id=1&include_closed=1") == []

    path, rejects_path = f"{work_directory}/mistaken.csv", f"{work_directory}/rejects.csv"
    write_file(path, f"{USAGE_HEADER}1,1,0,1,{JANUARY_TIME},1,0\n1,1,1,1,1769342400,10,0\n")
    cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(2)
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME))
    cluster.run_tally("send", rejects_path, check=True)
    cluster.require_outcomes(3)
    require_condition(sum_totals(cluster) == 11, "the correction is not billed")
    generator = random.Random(1)
    for index in range(0 if IS_CONTROL else 15):
        cluster.post_records(format_records([(2, index, sequence, 2, 1769342400, generator.randrange(1 << 40), generator.randrange(1 << 40)) for sequence in range(2000)]))
        cluster.require_outcomes(3 + 2000 * (index + 1))
        cluster.run_tally("ledger", "dismiss", "--all", check=True, quiet=True)
        if is_reject_deleted():
            break
    require_condition(IS_CONTROL or wait_until(is_reject_deleted, 60), "the closed reject was not deleted")
    exit_code = cluster.run_tally("records", "reverse", "--file", path).returncode
    amount = sum_totals(cluster)
    return report_result("uplink_bytes=0", f"uplink_bytes={amount} exit_code={exit_code}", amount == 0)


run_isolated(run_case)
