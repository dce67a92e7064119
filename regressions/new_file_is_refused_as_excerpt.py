"""One file of 2 million rows without ids is registered. Eight unnamed files follow, each with one row that it does not have.
None may be refused as its excerpt.

--control registers only the first 1,000 rows."""
from clients_support import UNNUMBERED_HEADER, send_text, start_small_cluster
from harness import IS_CONTROL, START_MILLIS, report_result, require_condition, run_isolated


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    rows = "".join(f"{1000 + index % 20},{START_MILLIS - index},{index % 1000},{2 * (index % 500)}\n" for index in range(1000 if IS_CONTROL else 2000000))
    require_condition(send_text(cluster, UNNUMBERED_HEADER + rows, "--assign-ids").returncode == 0, "the large file was not sent")
    exit_codes = [send_text(cluster, f"{UNNUMBERED_HEADER}1005,{START_MILLIS - 100},50,{2 * index + 1}\n", "--assign-ids", "--publication-timeout=0s").returncode for index in range(8)]
    return report_result([0] * 8, exit_codes, not any(exit_codes))


run_isolated(run_case)
