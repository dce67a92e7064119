"""A hot copy is down while later batches are released, and then its holder loses its disk. The totals must be exact, and the lost row history must answer 410.

--control keeps the holder's disk."""
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, ledger_count=2, configuration="job = period-totals\nsettings.checkpoint_interval_millis = 1000")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    time.sleep(2)
    cluster.kill_nodes("ledger-1")
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    require_condition(wait_until(lambda: cluster.read_metric("coordinator-0", "released_batch") >= 2, 90), "batch=2 is not released")
    cluster.kill_nodes("ledger-0")
    if not IS_CONTROL:
        cluster.delete_data("ledger-0")
    cluster.start_nodes("ledger-1", "ledger-0")
    cluster.require_outcomes(200, timeout=120)
    wait_until(lambda: cluster.read_rows("/v1/batches/1/rows"), 25)
    status = cluster.send_request("ledger-1", "/v1/batches/1/rows")[0]
    expected = {"status": 200 if IS_CONTROL else 410, "record_count": 200}
    actual = {"status": status, "record_count": sum(row["record_count"] for row in cluster.read_rows("/v1/totals") or [])}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
