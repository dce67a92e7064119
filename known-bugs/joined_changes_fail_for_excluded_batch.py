"""The history lacks its first batches after a restore of a dump. A query of `changes` joins a table of cursors, whose batch follows the deleted ones.
It fails although it selects no deleted batch. With a cursor before those batches, it must fail.

--control uses a scalar subquery instead of the join."""
import time

from connectors_support import PostgresServer, format_ledger_line
from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, report_result, require_condition, run_isolated, wait_until

CHANGE_QUERY = ("SELECT subscriber_id FROM tally.changes WHERE _batch > (SELECT batch FROM cursors)" if IS_CONTROL
                else "SELECT subscriber_id FROM tally.changes JOIN cursors ON _batch > cursors.batch")


def run_case(work_directory: str) -> bool:
    server = PostgresServer(work_directory).create_primary()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(server) + "settings.checkpoint_interval_millis = 2000\n")
    cluster.start_cluster()

    def bill_subscriber(index: int) -> int:
        cluster.post_records(format_records([(1, 1, index, 1000 + index, START_MILLIS, 10, 100)]))
        require_condition(wait_until(lambda: server.count_records() == index + 1, 120), f"the record with index={index} is not visible")
        return int(server.run_query("SELECT visible_batch FROM tally.status"))

    def query_changes(after_batch: int) -> tuple[bool, str]:
        return server.try_query(f"CREATE TEMPORARY TABLE cursors AS SELECT {after_batch}::bigint AS batch; {CHANGE_QUERY}")

    early_batch = bill_subscriber(0)
    dump_path = f"{server.directory}/billing.dump"
    server.run_program("pg_dump", *server.get_connection_options(), "-Fc", "-f", dump_path, "billing")
    for index in range(1, 4):
        bill_subscriber(index)
    time.sleep(8)
    server.run_program("pg_restore", *server.get_connection_options(), "--clean", "-d", "billing", dump_path)
    late_batch = bill_subscriber(4)
    bill_subscriber(5)
    is_successful, output = query_changes(early_batch)
    require_condition(not is_successful or len(output.split()) == 5, f"the query omitted deleted batches: {output}")
    actual = query_changes(late_batch)
    return report_result((True, "1005"), actual, actual == (True, "1005"))


run_isolated(run_case)
