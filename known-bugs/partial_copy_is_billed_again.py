"""A file without ids is sent under a name. A copy that keeps a twentieth of its rows, and adds one, is sent under another name, and bills those rows again.

--control keeps all rows."""
from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, send_text, start_small_cluster
from harness import IS_CONTROL, report_result, require_condition, run_isolated

ROW_COUNT = 1000


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    require_condition(send_text(cluster, UNNUMBERED_HEADER + format_unnumbered_rows(0, ROW_COUNT), "--assign-ids", "--source-name=first").returncode == 0, "the first send failed")
    copied_rows = format_unnumbered_rows(0 if IS_CONTROL else ROW_COUNT - ROW_COUNT // 20, ROW_COUNT + 1)
    send_text(cluster, UNNUMBERED_HEADER + copied_rows, "--assign-ids", "--source-name=second")
    billed_count = read_current_totals(cluster)["billed"]
    return report_result(f"billed at most {ROW_COUNT + 1}", f"billed={billed_count}", billed_count <= ROW_COUNT + 1)


run_isolated(run_case)
