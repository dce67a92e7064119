"""A cursor over a join of `find_totals` fails with SQLSTATE 55000 on a healthy cluster, if a FETCH over 5 s later shares its message with another statement.

--control sends the two statements separately."""
from connectors_support import PostgresServer, format_ledger_line
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    server = PostgresServer(work_directory).create_primary()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(server))
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 20)))
    require_condition(wait_until(lambda: server.count_records() == 20, 60), "SQL does not show 20 records")
    separator = ";" if IS_CONTROL else "\\;"
    script = ("BEGIN;\nDECLARE page CURSOR FOR SELECT t.record_count FROM generate_series(1000, 1019) id, tally.find_totals(id::text) t;\n"
              f"FETCH 10 FROM page;\n\\! sleep 7\nSET LOCAL jit = off{separator} FETCH 10 FROM page;\n")
    row_counts = []
    for _ in range(2):
        is_successful, output = server.try_query(script)
        log_step(f"{'' if is_successful else output} record_count={server.count_records()} alarms={cluster.list_alarm_codes()}")
        row_counts.append(len(output.split()) if is_successful else None)
    return report_result("row_counts=[20, 20]", f"row_counts={row_counts}", row_counts == [20, 20])


run_isolated(run_case)
