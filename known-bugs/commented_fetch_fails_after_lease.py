"""A cursor over `find_totals` fails with SQLSTATE 55000 on a healthy cluster once its pages take over 5 s, if a comment precedes each FETCH.

--control uses a REPEATABLE READ transaction."""
from connectors_support import PostgresServer, format_ledger_line
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until

RECORD_COUNT = 20


def run_case(work_directory):
    server = PostgresServer(work_directory).create_primary()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(server))
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, RECORD_COUNT)), timeout=120)
    require_condition(wait_until(lambda: server.count_records() == RECORD_COUNT, 120), f"SQL does not show record_count={RECORD_COUNT}")
    script = (f"BEGIN ISOLATION LEVEL {'REPEATABLE READ' if IS_CONTROL else 'READ COMMITTED'};\n"
              "DECLARE page CURSOR FOR SELECT t.record_count FROM generate_series(1000, 1019) id, tally.find_totals(id::text) t;\n"
              + "/* application=invoices */ FETCH 2 page;\n\\! sleep 1\n" * 10 + "COMMIT;\n")
    is_successful, output = server.try_query(script, timeout=120)
    expected, actual = f"row_count={RECORD_COUNT}", f"row_count={len(output.split())}" if is_successful else output
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
