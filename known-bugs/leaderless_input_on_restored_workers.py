"""The workers and the ledger are restored beside current coordinators, one of which is down. Without a leader, the workers acknowledge records.
Putting the current directories back without an export loses those records.

--control starts every coordinator."""
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory)
    restored_names = cluster.get_names("worker") + cluster.get_names("ledger")
    for first_sequence, directory_name in ((0, "backup"), (10, "current")):
        cluster.start_cluster()
        cluster.post_records(format_records(create_records(first_sequence, first_sequence + 10)))
        cluster.require_outcomes(first_sequence + 10)
        time.sleep(2)
        cluster.stop_cluster()
        cluster.copy_data(f"{work_directory}/{directory_name}")
    cluster.restore_data(f"{work_directory}/backup", *restored_names)
    cluster.start_nodes(*(name for name in cluster.get_names() if IS_CONTROL or name != "coordinator-2"))
    is_acknowledged = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(20, 30)))[0] == 200, 30)
    log_step(f"is_acknowledged={is_acknowledged}")
    cluster.stop_cluster()
    cluster.restore_data(f"{work_directory}/current", *restored_names)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(30, 40)))
    expected_count = 40 if is_acknowledged else 30
    is_billed = cluster.wait_for_outcomes(expected_count, 20)
    return report_result(f"billed={expected_count}", f"{cluster.read_audit_totals()} alarms={cluster.get_leader_status().get('alarm_details')}", is_billed)


run_isolated(run_case)
