"""A file is sent with `--assign-ids` and without a name. Its writer then adds ids to the same rows, and the same command bills them again.

--control names the file."""
from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, send_text, start_small_cluster
from harness import IS_CONTROL, USAGE_HEADER, report_result, require_condition, run_isolated

OPTIONS = ("--assign-ids", "--source-name=north") if IS_CONTROL else ("--assign-ids",)
ROW_COUNT = 100


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    rows = format_unnumbered_rows(0, ROW_COUNT)
    require_condition(send_text(cluster, UNNUMBERED_HEADER + rows, *OPTIONS).returncode == 0, "the first send failed")
    send_text(cluster, USAGE_HEADER + "".join(f"1,1,{sequence},{row}\n" for sequence, row in enumerate(rows.splitlines())), *OPTIONS)
    billed_count = read_current_totals(cluster)["billed"]
    return report_result(f"billed={ROW_COUNT}", f"billed={billed_count}", billed_count == ROW_COUNT)


run_isolated(run_case)
