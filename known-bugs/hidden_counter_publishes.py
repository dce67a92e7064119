"""A job counts its calls with a list in a ThreadLocal, and uses the count only for records outside the sample. Equal input gets different charges.

--control sends no record that uses the counter."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

PLAIN_COUNT, FEE_COUNT = 500, 5


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "ThreadCounterJob"))
    cluster.start_cluster()
    records = (f"1,1,{account},{account},{int(account >= PLAIN_COUNT and not IS_CONTROL)}\n" for account in range(PLAIN_COUNT + FEE_COUNT))
    cluster.post_records("site_id,stream_id,sequence,account,fee\n" + "".join(records))
    cluster.require_outcomes(PLAIN_COUNT + FEE_COUNT)
    charges = {row["charge"] for row in cluster.read_rows("/v1/totals") if row["account"] >= PLAIN_COUNT}
    return report_result("one charge", f"charges={sorted(charges)} alarms={cluster.list_alarm_codes()}", len(charges) <= 1)


run_isolated(run_case)
