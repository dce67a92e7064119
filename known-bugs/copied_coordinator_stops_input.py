"""During a stop, one coordinator's directory is moved to another disk with cp -a. At the next start, another coordinator stays down.
A majority of the coordinators, the ledger node and every worker run, so input must be accepted without a leader.

--control leaves the directory in place."""
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.wait_for_copy_probes()
    cluster.kill_nodes(*cluster.get_names())
    if not IS_CONTROL:
        cluster.copy_data(f"{work_directory}/backup", "coordinator-1")
        cluster.restore_data(f"{work_directory}/backup", "coordinator-1")
    cluster.start_nodes(*(name for name in cluster.get_names() if name != "coordinator-2"))
    body = format_records(create_records(10, 20))
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", body)[0] == 200, 25)
    log_step(cluster.send_request("worker-0", "/ready"))
    return report_result("is_accepted=True", f"is_accepted={is_accepted}", is_accepted)


run_isolated(run_case)
