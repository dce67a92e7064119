"""A file is sent with `--assign-ids`. Its writer then adds ids to the same rows, and a send without that option must not bill them again.

--control also gives the second send `--assign-ids`."""
from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, send_text, start_small_cluster
from harness import IS_CONTROL, USAGE_HEADER, report_result, require_condition, run_isolated

ROW_COUNT = 100


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    rows = format_unnumbered_rows(0, ROW_COUNT)
    require_condition(send_text(cluster, UNNUMBERED_HEADER + rows, "--assign-ids").returncode == 0, "the first send failed")
    numbered_rows = "".join(f"1,1,{sequence},{row}\n" for sequence, row in enumerate(rows.splitlines()))
    send_text(cluster, USAGE_HEADER + numbered_rows, *(["--assign-ids"] if IS_CONTROL else []))
    billed_count = read_current_totals(cluster)["billed"]
    return report_result(f"billed={ROW_COUNT}", f"billed={billed_count}", billed_count == ROW_COUNT)


run_isolated(run_case)
