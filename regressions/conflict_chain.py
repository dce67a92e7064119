"""Each request reuses the last id of the previous one. A fork's resolution needs no batch for any of them.

--control has no conflicts."""
from harness import Cluster, IS_CONTROL, format_records, report_result, run_isolated

BLOCK_COUNT = 30


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration="job = period-totals\nsettings { checkpoint_interval_millis = 600000 }")
    cluster.start_cluster()
    cluster.post_records(format_records([(2, 1, 0, 100, "2026-01-10T00:00:00Z", 1, 0)]))
    cluster.require_outcomes(1)
    cluster.back_up_coordinator()
    for index in range(BLOCK_COUNT):
        sequences = (2 * index, 2 * index + 1) if IS_CONTROL else (index, index + 1)
        cluster.post_records(format_records([(1, 1, sequence, 100, "2026-01-10T00:00:00Z", index + 1, 0) for sequence in sequences]), names=["worker-0"])
    cluster.require_outcomes(2 * BLOCK_COUNT + 1)
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    expected_totals, expected_batch = cluster.read_rows("/v1/totals"), cluster.get_leader_status()["published_batch"]
    cluster.restore_coordinator_and_resolve_fork()
    cluster.require_outcomes(2 * BLOCK_COUNT + 1)
    totals, batch = cluster.read_rows("/v1/totals"), cluster.get_leader_status()["published_batch"]
    return report_result(f"published_batch from {expected_batch} to 19, totals={expected_totals}", f"published_batch={batch} totals={totals}",
                         expected_batch <= batch < 20 and totals == expected_totals)


run_isolated(run_case)
