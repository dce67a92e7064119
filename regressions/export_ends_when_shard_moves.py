"""A ledger node pauses, as under load, so its shard moves to the standby and back. Each export from the other node that has started must have every row once.

--control does not pause the node."""
import collections
import concurrent.futures
import http.client
import signal
import threading
import time

from harness import Cluster, IS_CONTROL, USAGE_HEADER, read_file, report_result, require_condition, run_isolated, wait_until

ROW_COUNT = 300_000
READER_COUNT = 2


def export_totals(cluster: Cluster) -> str:
    """Returns "complete", "refused" for status 503, or a description of the failure."""
    host, port = cluster.addresses["ledger-0"]
    connection = http.client.HTTPConnection(host, port + 1, timeout=60)
    try:
        connection.request("GET", "/v1/totals?format=csv", headers={"Host": "127.0.0.1"})
        response = connection.getresponse()
        rows = response.read().splitlines()[1:]
    except (OSError, http.client.HTTPException) as failure:
        return type(failure).__name__
    finally:
        connection.close()
    if response.status == 503:
        return "refused"
    return "complete" if len(rows) == len(set(rows)) == ROW_COUNT else f"status={response.status} row_count={len(rows)} distinct_count={len(set(rows))}"


def repeat_exports(cluster: Cluster, end_event: threading.Event) -> list[str]:
    outcomes = []
    while not end_event.is_set():
        outcomes.append(export_totals(cluster))
    return outcomes


def count_moves(cluster: Cluster, source_name: str) -> int:
    return read_file(f"{cluster.directory}/logs/coordinator-0.log").count(f"Moving shard 1 from {source_name} ")


def is_shard_moved(cluster: Cluster) -> bool:
    return count_moves(cluster, "ledger-1") > count_moves(cluster, "ledger-0")


def reset_failback_delay(cluster: Cluster) -> None:
    """Restarts the leader, which doubles the delay of a shard's return with each failover that it has seen, such as those during the input."""
    cluster.kill_nodes("coordinator-0")
    cluster.start_nodes("coordinator-0")
    require_condition(cluster.wait_for_replication(), "fully_replicated is false after the leader's restart")
    require_condition(wait_until(lambda: not is_shard_moved(cluster), 180), "shard 1 is not on ledger-1 before the pause")


def move_shard(cluster: Cluster) -> None:
    cluster.signal_nodes(signal.SIGSTOP, "ledger-1")
    has_moved = wait_until(lambda: is_shard_moved(cluster), 60, interval=0.05)
    back_count = count_moves(cluster, "ledger-0")
    cluster.signal_nodes(signal.SIGCONT, "ledger-1")
    require_condition(has_moved and wait_until(lambda: count_moves(cluster, "ledger-0") > back_count, 180), "shard 1 has not moved and returned")


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, worker_count=2, ledger_count=2, coordinator_count=1, partition_count=256, configuration="job = period-totals\n")
    cluster.start_cluster()
    with open(f"{work_directory}/usage.csv", "w") as file:
        file.write(USAGE_HEADER)
        file.writelines(f"1,1,{sequence},{10**14 + sequence},2026-01-15T12:00:00Z,1,1\n" for sequence in range(ROW_COUNT))
    cluster.run_tally("send", f"{work_directory}/usage.csv", check=True)
    cluster.require_outcomes(ROW_COUNT)
    reset_failback_delay(cluster)
    end_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        futures = [executor.submit(repeat_exports, cluster, end_event) for _ in range(READER_COUNT)]
        try:
            if not IS_CONTROL:
                move_shard(cluster)
            time.sleep(3)
        finally:
            end_event.set()
    outcome_counts = collections.Counter(outcome for future in futures for outcome in future.result())
    return report_result("only complete or refused exports", dict(outcome_counts), set(outcome_counts) - {"refused"} == {"complete"})


run_isolated(run_case)
