"""A fork abandons a reject and its correction. After the resolution, the reject's id is listed as a gap.

--control has no reject."""
from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, read_file, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    rejects_path = f"{work_directory}/rejects.csv"
    cluster.start_cluster()
    cluster.back_up_coordinator()
    cluster.post_records(format_records([(1, 1, sequence, 100, 5000 if sequence == 4 and not IS_CONTROL else START_MILLIS, 1, 1) for sequence in range(10)]))
    cluster.require_outcomes(10)
    if not IS_CONTROL:
        cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
        write_file(rejects_path, read_file(rejects_path).replace("1970-", "2026-"))
        cluster.run_tally("send", rejects_path, check=True)
        cluster.require_outcomes(11)
    cluster.run_tally("send", cluster.restore_coordinator_and_resolve_fork(), check=True)
    cluster.require_outcomes(10)
    gaps = cluster.read_rows("/v1/audit/gaps")
    return report_result("no gap", gaps, gaps == [])


run_isolated(run_case)
