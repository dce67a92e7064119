"""A period is closed and evicted. No upgrade reopens it or closes a future one, and it stays closed after all nodes are killed.
seal-keys seals no key that the workers have."""
from collections import Counter

from harness import Cluster, format_job_configuration, report_result, run_isolated

ACCOUNT_COUNT, PERIODS = 5_000, ("2025-11-01", "2025-12-01")


def post_amounts(cluster, site_id, amount):
    cluster.post_records("site_id,stream_id,sequence,account,period,amount\n" + "".join(
        f"{site_id},{stream_id},{account},{account},{period},{amount}\n" for stream_id, period in enumerate(PERIODS, 1) for account in range(ACCOUNT_COUNT)))


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "ClosedPeriodJob"))
    cluster.start_cluster()
    post_amounts(cluster, 1, 100)
    accepted_values = [value for value in (PERIODS[0], "2025-10-01", "", "2999-01-01")
                       if cluster.run_tally("job", "upgrade", "--job-option", f"closed_through={value}").returncode == 0]
    cluster.run_tally("job", "seal-keys", check=True)
    cluster.kill_nodes(*cluster.get_names())
    cluster.start_cluster()
    post_amounts(cluster, 2, 5)
    cluster.require_outcomes(4 * ACCOUNT_COUNT)
    rows = cluster.run_tally("ledger", "export", check=True, quiet=True).stdout.split()[1:]
    expected = ([PERIODS[0]], {(PERIODS[0], "100"): ACCOUNT_COUNT, (PERIODS[1], "105"): ACCOUNT_COUNT}, ACCOUNT_COUNT)
    actual = (accepted_values, dict(Counter(tuple(row.split(",")[1:3]) for row in rows)), cluster.read_audit_totals()["rejected"])
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
