"""The ledger nodes lose their connection to the primary. A standby is promoted, and shows later totals. The former primary's clock is then set back into its last lease,
and it must not answer queries with the old totals again.

libfaketime changes only that server's clock. --control leaves the clock alone."""
import glob

from connectors_support import PostgresServer, block_traffic, format_ledger_line
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until, write_file

# Keeps a copy of each lease, because the server erases the last one when it expires.
RECORD_LEASE = """CREATE TABLE public.leases (shard integer, end_time timestamptz);
GRANT ALL ON public.leases TO PUBLIC;
CREATE FUNCTION public.record_lease() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.leases VALUES (NEW.shard, NEW.lease_end_time); RETURN NULL; END $$;
CREATE TRIGGER record_lease AFTER UPDATE ON tally.shards FOR EACH ROW WHEN (isfinite(NEW.lease_end_time)) EXECUTE FUNCTION public.record_lease();"""
SELECT_LEASE_TIME = "SELECT to_char(min(end_time) AT TIME ZONE 'UTC' - interval '1 second', 'YYYY-MM-DD HH24:MI:SS') FROM (SELECT max(end_time) end_time FROM public.leases GROUP BY shard) latest"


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
    primary.run_query(RECORD_LEASE)
    require_condition(wait_until(lambda: primary.run_query(SELECT_LEASE_TIME).strip(), 60), "the lease was not renewed")
    block_traffic("primary", f"tcp dport {primary.port}")
    standby.run_query("SELECT pg_promote()")
    cluster.post_records(format_records(create_records(100, 200)))
    require_condition(wait_until(lambda: standby.count_records() == 200, 90), "the promoted standby does not show 200 records")
    # A step before the erasure is the open bug of stepped_clock_prolongs_postgresql_lease.py.
    wait_until(lambda: primary.run_query("SELECT bool_or(isfinite(lease_end_time)) FROM tally.shards").strip() == "f", 30)
    lease_time = primary.run_query(SELECT_LEASE_TIME)
    if not IS_CONTROL:
        # An absolute time also stops the clock, so the result does not depend on the query's delay.
        write_file(offset_path, lease_time.strip() + "\n")
    record_count = primary.count_records()
    return report_result("a query of the former primary fails", f"record_count={record_count}, after a reader saw 200", record_count is None)


run_isolated(run_case)
