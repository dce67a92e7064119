"""A growing CSV file is compressed for the transfer (gzip -c usage.csv) while its writer is inside the last value. That row is billed with the digits so far,
and the complete file is then refused.

--control sends the same bytes uncompressed."""
import gzip

from clients_support import UNNUMBERED_HEADER, format_unnumbered_rows, read_current_totals, start_small_cluster
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster, path = start_small_cluster(work_directory), f"{work_directory}/usage.csv.gz"
    content = (UNNUMBERED_HEADER + format_unnumbered_rows(0, 3)).encode()
    for version in (content.removesuffix(b"00000\n"), content):
        with open(path, "wb") as file:
            file.write(version if IS_CONTROL else gzip.compress(version))
        cluster.run_tally("send", path, "--assign-ids", "--source-name", "north")
    read_current_totals(cluster)
    downlink_bytes = sum(row["downlink_bytes"] for row in cluster.require_rows("/v1/totals"))
    return report_result("downlink_bytes=16200000", f"downlink_bytes={downlink_bytes}", downlink_bytes == 16_200_000)


run_isolated(run_case)
