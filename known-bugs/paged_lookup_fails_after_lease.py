"""The documented join of `find_totals`, read through a cursor, fails with SQLSTATE 55000 on a healthy cluster once its pages take over 5 s. A retry fails in the same way.

A driver with a fetch size reads like this. --control uses a REPEATABLE READ transaction."""
from connectors_support import PostgresServer, format_ledger_line
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    server = PostgresServer(work_directory).create_primary()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(server))
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 20)))
    require_condition(wait_until(lambda: server.count_records() == 20, 60), "SQL does not show 20 records")
    script = (f"BEGIN ISOLATION LEVEL {'REPEATABLE READ' if IS_CONTROL else 'READ COMMITTED'};\n"
              "DECLARE page CURSOR FOR SELECT t.record_count FROM generate_series(1000, 1019) id, tally.find_totals(id::text) t;\n"
              + "FETCH 2 page;\n\\! sleep 1\n" * 10 + "COMMIT;\n")
    row_counts = []
    for _ in range(2):
        is_successful, output = server.try_query(script)
        log_step(f"{'' if is_successful else output} record_count={server.count_records()} alarms={cluster.list_alarm_codes()}")
        row_counts.append(len(output.split()) if is_successful else None)
    return report_result("row_counts=[20, 20]", f"row_counts={row_counts}", row_counts == [20, 20])


run_isolated(run_case)
