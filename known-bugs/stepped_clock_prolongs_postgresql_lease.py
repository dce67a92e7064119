"""The ledger nodes lose their connection to the primary, whose clock is set back or stopped before the last lease has expired. A standby is promoted, and shows later totals.
The former primary answers queries with the old totals while its clock is within that lease.

libfaketime changes only that server's clock. --control leaves the clock alone."""
import glob

from connectors_support import PostgresServer, block_traffic, format_ledger_line
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory):
    offset_path = f"{work_directory}/clock-offset"
    write_file(offset_path, "+0\n")
    environment = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0], "FAKETIME_TIMESTAMP_FILE": offset_path, "FAKETIME_NO_CACHE": "1", "DONT_FAKE_MONOTONIC": "1",
                   "TZ": "UTC"}
    primary = PostgresServer(work_directory, environment=environment).create_primary()
    standby = PostgresServer(work_directory, "db2", 5433).create_standby(primary)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(primary, standby))
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    require_condition(wait_until(lambda: primary.count_records() == 100, 60), "the primary does not show 100 records")
    block_traffic("primary", f"tcp dport {primary.port}")
    lease_time = primary.run_query("SELECT to_char(min(lease_end_time) AT TIME ZONE 'UTC' - interval '1 second', 'YYYY-MM-DD HH24:MI:SS') FROM tally.shards")
    if not IS_CONTROL and lease_time.strip():
        # An absolute time also stops the clock, so the result does not depend on the query's delay.
        write_file(offset_path, lease_time.strip() + "\n")
    standby.run_query("SELECT pg_promote()")
    cluster.post_records(format_records(create_records(100, 200)))
    require_condition(wait_until(lambda: standby.count_records() == 200, 90), "the promoted standby does not show 200 records")
    record_count = primary.count_records()
    return report_result("a query of the former primary fails", f"record_count={record_count}, after a reader saw 200", record_count is None)


run_isolated(run_case)
