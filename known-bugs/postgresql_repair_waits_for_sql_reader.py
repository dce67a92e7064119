"""A chunk of totals is damaged while an idle transaction that has read `totals` is open. The repair, and so billing, waits until that transaction ends.

--control commits the transaction before the damage."""
import subprocess

from connectors_support import PostgresServer, format_ledger_line
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until

BLOCKED_SESSION_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE {} = ANY (pg_blocking_pids(pid))"


def run_case(work_directory: str) -> bool:
    server = PostgresServer(work_directory).create_primary()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(server))
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)), timeout=120)
    require_condition(wait_until(lambda: server.count_records() == 100, 120), "the first records are not visible")
    reader = subprocess.Popen(server.create_client_command(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print(f"BEGIN; SELECT pg_backend_pid() FROM tally.totals LIMIT 1; {'COMMIT;' if IS_CONTROL else ''}", file=reader.stdin, flush=True)
    reader_process_id = int(reader.stdout.readline())
    server.run_query("UPDATE tally.total_chunks SET f1[1] = f1[1] # 1")
    cluster.run_tally("cluster", "scrub", timeout=20)
    cluster.post_records(format_records(create_records(100, 200)), timeout=120)

    def is_blocked() -> bool:
        return int(server.run_query(BLOCKED_SESSION_QUERY.format(reader_process_id))) > 0

    require_condition(wait_until(lambda: is_blocked() or server.count_records() == 200, 180), "no repair has started")
    actual = {"is_billed_during_transaction": wait_until(lambda: server.count_records() == 200, 15)}
    reader.communicate("COMMIT;\n")
    actual["is_billed_after_commit"] = wait_until(lambda: server.count_records() == 200, 180)
    expected = {"is_billed_during_transaction": True, "is_billed_after_commit": True}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
