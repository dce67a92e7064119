"""A job takes the bound of closeBy from an option of its own. `job upgrade` then does not wait for acknowledged records, and they are rejected for good.

--control sets the bound with closed_through."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated


def format_amounts(first_sequence, end_sequence):
    return "site_id,stream_id,sequence,account,period,amount\n" + "".join(f"1,1,{sequence},1,2026-01-01,1\n" for sequence in range(first_sequence, end_sequence))


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "RenamedBoundJob") + "batch_interval = 10s")
    cluster.start_cluster()
    cluster.post_records(format_amounts(0, 1))
    cluster.require_outcomes(1)
    cluster.post_records(format_amounts(1, 101))
    cluster.run_tally("job", "upgrade", "--job-option", f"{'closed_through' if IS_CONTROL else 'invoiced_through'}=2026-01-01", check=True)
    cluster.require_outcomes(101)
    actual = (cluster.read_audit_totals()["billed"], cluster.count_reject_reasons())
    return report_result((101, {}), actual, actual == (101, {}))


run_isolated(run_case)
