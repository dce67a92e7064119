"""The first stage forwards a counter's increase, and the second stage refuses the counter's second update. Its completion cannot compute
the increase again, so it is rejected as forwarded_rows_differ, and the second stage lacks that usage.

--control loads the second account first."""
import json

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, write_file
from time_support import correct_rejects, create_small_cluster, sum_totals


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "AccountStagesJob", cumulative="true"))
    cluster.start_cluster()

    def load_accounts(*account_ids):
        write_file(f"{work_directory}/accounts.csv", "account,tariff\n" + "".join(f"{account_id},1\n" for account_id in account_ids))
        cluster.run_tally("job", "load", "accounts", f"{work_directory}/accounts.csv", check=True)

    load_accounts(*((5, 6) if IS_CONTROL else (5,)))
    cluster.post_records("site_id,stream_id,sequence,subscriber,account,bytes\n1,1,0,7,5,100\n1,1,1,7,6,150\n")
    cluster.require_outcomes(2)
    if not IS_CONTROL:
        load_accounts(5, 6)
        correct_rejects(cluster, work_directory)
    log_step(f"rejects={cluster.count_reject_reasons()}")
    accounts = cluster.run_tally("ledger", "export", "--output-name", "accounts", "--format", "jsonl", check=True, quiet=True).stdout
    actual = {"subscriber": sum_totals(cluster, "total"), "account": sum(json.loads(line)["bytes"] for line in accounts.splitlines())}
    expected = {"subscriber": 150, "account": 150}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
