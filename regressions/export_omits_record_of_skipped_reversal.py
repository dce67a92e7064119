"""A reversal is skipped because its total would overflow, so the record stays billed. `cluster export-records --after-batch 0` then rescues the records for a new cluster.

The new cluster must get the same total. --control leaves the reversal out."""
from credits_support import CREDIT_HEADER, start_cluster, sum_totals
from harness import IS_CONTROL, format_job_configuration, read_file, report_result, require_condition, run_isolated


def run_case(work_directory):
    job = format_job_configuration(work_directory, "CreditJob")
    cluster = start_cluster(work_directory, job + "settings.checkpoint_interval_millis = 600000\n")
    for sequence, amount in enumerate((-1000, 2**62 - 10, 500)):
        cluster.post_records(f"{CREDIT_HEADER}\n1,1,{sequence},1,{amount}\n")
        cluster.require_outcomes(sequence + 1)
    if not IS_CONTROL:
        require_condition(cluster.run_tally("records", "reverse", "1", "1", "0").returncode == 1, "the reversal was not skipped")
    expected_total = sum_totals(cluster, "charge")
    cluster.stop_cluster()
    cluster.run_tally("cluster", "export-records", "--after-batch", "0", "--output", f"{work_directory}/rescued", check=True)
    print(read_file(f"{work_directory}/rescued/excluded-records.csv"))
    new_cluster = start_cluster(f"{work_directory}/new", job, has_archive=False)
    header, *rows = read_file(f"{work_directory}/rescued/records.csv").splitlines()
    for index, row in enumerate(sorted(rows)):
        new_cluster.post_records(f"{header}\n{row}\n")
        new_cluster.require_outcomes(index + 1)
    total = sum_totals(new_cluster, "charge")
    return report_result(f"charge={expected_total} rejects={{}}", f"charge={total} rejects={new_cluster.count_reject_reasons()}", total == expected_total)


run_isolated(run_case)
