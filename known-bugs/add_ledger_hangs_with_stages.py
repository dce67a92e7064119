"""`cluster add-ledger` does not return on an idle cluster that runs session-totals, a job with two stages.

--control runs usage-totals."""
from harness import IS_CONTROL, USAGE_HEADER, Cluster, report_result, run_isolated


def run_case(work_directory):
    job_name = "usage-totals" if IS_CONTROL else "session-totals"
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'job = "{job_name}"\nbatch_interval = 200ms\nfirst_ledger_nodes = [ledger-0]')
    cluster.start_cluster()
    cluster.post_records(f"{USAGE_HEADER.strip()},session_id,session_start_date,rating_group\n1,1,0,1000,2026-01-10T00:00:00Z,100,0,a,2026-01-10,0\n")
    cluster.require_outcomes(1)
    cluster.assign_address("ledger-1")
    cluster.write_configuration()
    cluster.start_nodes("ledger-1")
    exit_code = cluster.run_tally("cluster", "add-ledger", "ledger-1", timeout=40).returncode
    print(cluster.get_leader_status().get("waiting_for"), cluster.list_alarm_codes())
    return report_result("exit_code=0", f"exit_code={exit_code}", exit_code == 0)


run_isolated(run_case)
