"""An upgrade appends 17 fields, one more than the PostgreSQL ledger has spare columns. Billing stops until an idle transaction that has read `rejects` ends.

--control appends 16 fields."""
import subprocess

from connectors_support import PostgresServer, format_ledger_line
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,account,amount\n"
SPARE_COLUMN_COUNT = 16
SPARE_COLUMN_QUERY = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'reject_chunks'"


def run_case(work_directory):
    server = PostgresServer(work_directory).create_primary()
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_ledger_line(server) + format_job_configuration(work_directory, "ConfigurableSchemaJob"))
    cluster.start_cluster()
    cluster.post_records(f"{HEADER}1,1,0,1,10\n", timeout=120)
    cluster.require_outcomes(1, timeout=120)
    require_condition(wait_until(lambda: int(server.run_query(SPARE_COLUMN_QUERY)) > SPARE_COLUMN_COUNT, 120), "reject_chunks has no spare columns")
    reader = subprocess.Popen(server.create_client_command(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("BEGIN; SELECT count(*) FROM tally.rejects;", file=reader.stdin, flush=True)
    row_count = reader.stdout.readline().strip()
    cluster.run_tally("job", "upgrade", "--job-option", f"appended_field_count={SPARE_COLUMN_COUNT + (0 if IS_CONTROL else 1)}", "--timeout", "10s")
    cluster.send_request("worker-0", "/v1/records", f"{HEADER}1,1,1,1,10\n", timeout=10)
    actual = {"reject_count": row_count, "is_billed_during_transaction": cluster.wait_for_outcomes(2, timeout=10)}
    reader.communicate("COMMIT;\n")
    actual["is_billed_after_commit"] = cluster.wait_for_outcomes(2)
    expected = {"reject_count": "0", "is_billed_during_transaction": True, "is_billed_after_commit": True}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
