"""A job counts its calls in a ThreadLocal's ByteBuffer, whose clear() erases nothing; no check detects that. As docs/job-api.md defines, its values are outside
the promises, but each record has one outcome and the records that do not use the counter have their exact charge.

--control sends no record that uses the counter."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

PLAIN_COUNT, FEE_COUNT = 500, 5


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "ThreadCounterJob"))
    cluster.start_cluster()
    records = (f"1,1,{account},{account},{int(account >= PLAIN_COUNT and not IS_CONTROL)}\n" for account in range(PLAIN_COUNT + FEE_COUNT))
    cluster.post_records("site_id,stream_id,sequence,account,fee\n" + "".join(records))
    cluster.require_outcomes(PLAIN_COUNT + FEE_COUNT)
    rows = cluster.read_rows("/v1/totals")
    expected = (PLAIN_COUNT + FEE_COUNT, PLAIN_COUNT + FEE_COUNT, [] if IS_CONTROL else list(range(PLAIN_COUNT, PLAIN_COUNT + FEE_COUNT)))
    actual = (cluster.read_audit_totals()["billed"], len(rows), sorted(row["account"] for row in rows if row["charge"] != 0))
    return report_result(f"billed, row_count, charged_accounts={expected}", actual, actual == expected)


run_isolated(run_case)
