"""Eight files of one row each are sent with --assign-ids. A file that has exactly those eight rows, with ids added, is then sent.
docs/files.md lets a file with ids pass "if only one of over four records matches". Here all eight match, so it must be refused.

--control sends the eight rows as one registered file."""
from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, send_text, start_small_cluster
from harness import IS_CONTROL, USAGE_HEADER, report_result, require_condition, run_isolated

ROW_COUNT = 8


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    for start, end in [(0, ROW_COUNT)] if IS_CONTROL else [(index, index + 1) for index in range(ROW_COUNT)]:
        result = send_text(cluster, UNNUMBERED_HEADER + format_unnumbered_rows(start, end), "--assign-ids", "--source-name", f"north/{start}", quiet=True)
        require_condition(result.returncode == 0, f"the rows from start={start} were refused: {result.stderr}")
    rows = format_unnumbered_rows(0, ROW_COUNT).splitlines()
    exit_code = send_text(cluster, USAGE_HEADER + "".join(f"1,1,{sequence},{row}\n" for sequence, row in enumerate(rows))).returncode
    billed_count = read_current_totals(cluster)["billed"]
    return report_result(f"billed={ROW_COUNT}", f"exit_code={exit_code} billed={billed_count}", billed_count == ROW_COUNT)


run_isolated(run_case)
