"""A reversal is skipped because its total would overflow, so the record stays billed. `cluster export-records --after-batch 0` excludes it as reversed,
in one cluster because it runs at feature level 4, and in another because every copy of the audit trail is lost.

--control runs both at level 5, and keeps the audit trails."""
import csv
import glob
import os

from credits_support import CREDIT_HEADER, start_level_4_cluster, sum_totals
from harness import Cluster, IS_CONTROL, format_job_configuration, read_file, report_result, require_condition, run_isolated

AMOUNTS = [-1000, 2**62 - 10, 500]


def export_amounts(directory, job, start_cluster, loses_audit_trail):
    cluster = Cluster(directory, coordinator_count=1, worker_count=2, configuration=f'{job}archive = "{directory}/archive"\nsettings.checkpoint_interval_millis = 600000\n')
    start_cluster(cluster)
    for sequence, amount in enumerate(AMOUNTS):
        cluster.post_records(f"{CREDIT_HEADER}\n1,1,{sequence},1,{amount}\n")
        cluster.require_outcomes(sequence + 1)
    total = sum_totals(cluster, "charge")
    cluster.run_tally("records", "reverse", "1", "1", "0")
    require_condition(sum_totals(cluster, "charge") == total, "the reversal was not skipped")
    cluster.stop_cluster()
    if loses_audit_trail:
        for path in glob.glob(f"{cluster.directory}/data/*/audit-*"):
            os.remove(path)
    cluster.run_tally("cluster", "export-records", "--after-batch", "0", "--output", f"{directory}/rescued", check=True)
    print(read_file(f"{directory}/rescued/excluded-records.csv"))
    return sorted(int(row["amount"]) for row in csv.DictReader(read_file(f"{directory}/rescued/records.csv").splitlines()))


def run_case(work_directory):
    job = format_job_configuration(work_directory, "CreditJob")
    actual = {"level_4": export_amounts(f"{work_directory}/level-4", job, start_level_4_cluster, loses_audit_trail=False),
              "lost_audit_trail": export_amounts(f"{work_directory}/level-5", job, Cluster.start_cluster, loses_audit_trail=not IS_CONTROL)}
    expected = dict.fromkeys(actual, sorted(AMOUNTS))
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
