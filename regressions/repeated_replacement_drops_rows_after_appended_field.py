"""A named file with the unknown column `surcharge` is replaced, and then grows by one row. A job upgrade appends the field `surcharge`.

Step 6 of a restore repeats the latest `send --replace`, which must be refused because a row was appended since. It credits the appended row, and exits with 0.
--control leaves out the job upgrade."""
from credits_support import send_named_file, start_credit_cluster, sum_totals
from harness import IS_CONTROL, report_result, run_isolated, write_file

HEADER = "account,amount,surcharge\n"


def run_case(work_directory):
    cluster = start_credit_cluster(work_directory)
    original_path, corrected_path, grown_path = (f"{work_directory}/{name}.csv" for name in ("original", "corrected", "grown"))
    write_file(original_path, HEADER + "1,10,5\n")
    write_file(corrected_path, HEADER + "1,1,5\n")
    write_file(grown_path, HEADER + "1,1,5\n1,1000,5\n")
    send_named_file(cluster, original_path, "north")
    send_named_file(cluster, corrected_path, "north", "--replace")
    send_named_file(cluster, grown_path, "north (replacement 1)")
    if not IS_CONTROL:
        cluster.run_tally("job", "upgrade", "--job-option", "integer_field=surcharge", check=True)
    exit_code = send_named_file(cluster, corrected_path, "north", "--replace", check=False).returncode
    charge = sum_totals(cluster, "charge")
    return report_result("charge=2002", f"charge={charge} exit_code={exit_code}", charge == 2002)


run_isolated(run_case)
