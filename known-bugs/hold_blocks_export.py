"""During the hold after a resolution, other input fills the workers' logs, so the export cannot be sent.

--control sends no other input."""
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration="job = period-totals\nsettings.max_log_bytes = 100000")
    cluster.start_cluster()
    cluster.back_up_coordinator()
    cluster.run_tally("job", "upgrade", "--job-option", "time_zone=UTC", check=True)
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    export_path = cluster.restore_coordinator_and_resolve_fork()
    cluster.post_records(format_records(create_records(0, 1, site_id=2)))
    for index in range(0 if IS_CONTROL else 60):
        cluster.send_request(f"worker-{index % 2}", "/v1/records", format_records(create_records(0, 10_000, site_id=3 + index)))
    exit_code = cluster.run_tally("send", "--timeout", "15s", export_path).returncode
    return report_result("exit_code=0", f"exit_code={exit_code} alarms={cluster.list_alarm_codes()}", exit_code == 0)


run_isolated(run_case)
