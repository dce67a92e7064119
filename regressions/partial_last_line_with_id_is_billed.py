"""A file with ids is sent while its writer is inside the last value of a row. That row is billed with the digits so far, and its whole form becomes a conflict.

--control sends the whole file both times."""
from clients_support import read_current_totals, send_text, start_small_cluster
from harness import IS_CONTROL, START_MILLIS, format_records, report_result, run_isolated


def run_case(work_directory):
    cluster = start_small_cluster(work_directory)
    content = format_records([(1, 1, 0, 1000, START_MILLIS, 0, 5_400_000)])
    send_text(cluster, content if IS_CONTROL else content.removesuffix("00000\n"))
    send_text(cluster, content)
    read_current_totals(cluster)
    downlink_bytes = sum(row["downlink_bytes"] for row in cluster.read_rows("/v1/totals"))
    return report_result("downlink_bytes=5400000", f"downlink_bytes={downlink_bytes}", downlink_bytes == 5_400_000)


run_isolated(run_case)
