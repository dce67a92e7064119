"""A record arrives before its account is in the second stage's table, so only the first stage counts it. After the table is loaded,
the ordinary correction must count in the second stage alone.

--control loads the table first."""
import json

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, write_file
from time_support import correct_rejects, create_small_cluster, sum_totals


def read_totals(cluster):
    accounts = cluster.run_tally("ledger", "export", "--output-name", "accounts", "--format", "jsonl", check=True, quiet=True).stdout
    return {"subscriber": sum_totals(cluster, "total"), "account": sum(json.loads(line)["bytes"] for line in accounts.splitlines())}


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "AccountStagesJob"))
    cluster.start_cluster()
    table_path = f"{work_directory}/accounts.csv"
    write_file(table_path, "account,tariff\n5,1\n")
    if IS_CONTROL:
        cluster.run_tally("job", "load", "accounts", table_path, check=True)
    cluster.post_records("site_id,stream_id,sequence,subscriber,account,bytes\n1,1,0,7,5,100\n")
    cluster.require_outcomes(1)
    expected, actual = {"subscriber": 100, "account": 100}, [read_totals(cluster)]
    if not IS_CONTROL:
        log_step(f"rejects={cluster.count_reject_reasons()}")
        cluster.run_tally("job", "load", "accounts", table_path, check=True)
    for export_options in ((), ("--bill-anyway", "--site", "1", "--reason", "partial_record")):
        if cluster.count_reject_reasons():
            correct_rejects(cluster, work_directory, *export_options)
            actual.append(read_totals(cluster))
    return report_result(f"{expected} after a correction", f"{actual} (at first, after the ordinary correction, after --bill-anyway)", actual[-1] == expected and len(actual) <= 2)


run_isolated(run_case)
