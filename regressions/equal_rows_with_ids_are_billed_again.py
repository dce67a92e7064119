"""A file of eight equal rows is sent with --assign-ids, and then again with ids added. All eight records match, so it must be refused (docs/files.md).

--control uses distinct rows."""
from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, send_text, start_small_cluster
from harness import IS_CONTROL, USAGE_HEADER, report_result, require_condition, run_isolated

ROW_COUNT = 8


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    rows = format_unnumbered_rows(0, ROW_COUNT) if IS_CONTROL else format_unnumbered_rows(0, 1) * ROW_COUNT
    require_condition(send_text(cluster, UNNUMBERED_HEADER + rows, "--assign-ids").returncode == 0, "the file without ids was refused")
    exit_code = send_text(cluster, USAGE_HEADER + "".join(f"1,1,{sequence},{row}\n" for sequence, row in enumerate(rows.splitlines()))).returncode
    billed_count = read_current_totals(cluster)["billed"]
    return report_result(f"billed={ROW_COUNT}", f"exit_code={exit_code} billed={billed_count}", billed_count == ROW_COUNT)


run_isolated(run_case)
