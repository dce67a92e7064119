"""A replacement cannot finish, because a reversal would overflow a total. It blocks the close until it is abandoned or repeated, and its skipped reversal then applies."""
from credits_support import CREDIT_HEADER, send_named_file, start_cluster, sum_totals
from harness import format_job_configuration, report_result, run_isolated, write_file

MAX_AMOUNT = (1 << 63) - 1


def run_case(work_directory):
    cluster = start_cluster(work_directory, format_job_configuration(work_directory, "ClosingCreditJob"))
    path = f"{work_directory}/north.csv"
    expected, actual = [], []

    def check_step(expected_exit_code, expected_total, result):
        expected.append((expected_exit_code, expected_total))
        actual.append((result.returncode, sum_totals(cluster, "amount")))

    def send_file(amount, source_name, *options):
        write_file(path, f"account,period,amount\n1,2026-01-01,{amount}\n")
        return send_named_file(cluster, path, source_name, *options, check=False)

    def send_record(sequence, amount):
        write_file(path, f"{CREDIT_HEADER},period\n1,1,{sequence},1,{amount},2026-01-01\n")
        return cluster.run_tally("send", path)

    def close_period(period):
        return cluster.run_tally("job", "upgrade", "--job-option", f"closed_through={period}")

    check_step(0, -10, send_file(-10, "north"))
    check_step(0, MAX_AMOUNT - 10, send_record(0, MAX_AMOUNT))
    check_step(0, MAX_AMOUNT - 5, send_record(1, 5))
    check_step(1, MAX_AMOUNT - 5, send_file(-20, "north", "--replace"))
    check_step(1, MAX_AMOUNT - 5, cluster.run_tally("audit", "reconcile"))
    check_step(1, MAX_AMOUNT - 5, close_period("2025-11-01"))
    check_step(3, MAX_AMOUNT - 5, send_file(-20, "north (replacement 1)"))
    check_step(0, MAX_AMOUNT - 5, cluster.run_tally("files", "abandon-replacement", "north (replacement 1)"))
    check_step(0, MAX_AMOUNT - 5, close_period("2025-11-01"))
    check_step(1, MAX_AMOUNT - 5, send_file(-30, "north", "--replace"))
    check_step(0, -5, cluster.run_tally("records", "reverse", "1", "1", "0"))
    check_step(1, -5, close_period("2025-12-01"))
    for _ in range(2):
        check_step(0, -25, send_file(-30, "north", "--replace"))
    check_step(0, -25, cluster.run_tally("audit", "reconcile"))
    check_step(0, -25, close_period("2025-12-01"))
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
