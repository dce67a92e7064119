"""A file with ids has a rejected row in each of 300 streams, more than a reversal closes for filtered rows. The rejects are exported and dismissed.
The ledger deletes the closed rejects, and the file is then reversed. The corrected export must bill nothing.

The two settings and the other site's rejects only shorten the wait for the deletion. --control leaves out those rejects."""
import random

from credits_support import JANUARY_TIME, start_cluster
from harness import IS_CONTROL, USAGE_HEADER, format_records, log_step, read_file, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory):
    cluster = start_cluster(work_directory, 'job = "period-totals"\nsettings { ledger_reject_bytes = 65536, checkpoint_interval_millis = 500 }\n')
    path, rejects_path = f"{work_directory}/mistaken.csv", f"{work_directory}/rejects.csv"
    write_file(path, USAGE_HEADER + "".join(f"1,{index},0,1,{JANUARY_TIME},1,0\n1,{index},1,1,1769342400,1,0\n" for index in range(300)))
    cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(600)
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    cluster.run_tally("ledger", "dismiss", "--all", check=True)
    generator = random.Random(1)
    for index in range(0 if IS_CONTROL else 15):
        cluster.post_records(format_records([(2, index, sequence, 2, 1769342400, generator.randrange(1 << 40), generator.randrange(1 << 40)) for sequence in range(2000)]))
        cluster.require_outcomes(600 + 2000 * (index + 1))
        cluster.run_tally("ledger", "dismiss", "--all", check=True, quiet=True)
        if cluster.read_rows("/v1/rejects?site_id=1&include_closed=1") == []:
            break
    require_condition(IS_CONTROL or wait_until(lambda: cluster.read_rows("/v1/rejects?site_id=1&include_closed=1") == [], 60), "the closed rejects were not deleted")
    exit_code = cluster.run_tally("records", "reverse", "--file", path).returncode
    write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME))
    cluster.run_tally("send", rejects_path, "--publication-timeout=90s")
    amount = sum(int(row["uplink_bytes"]) for row in cluster.require_rows("/v1/totals"))
    log_step(f"reversal: exit_code={exit_code}")
    return report_result("uplink_bytes=0", f"uplink_bytes={amount}", amount == 0)


run_isolated(run_case)
