"""After a power loss, one worker and one of two ledger nodes stay down, in different failure domains.
Billing and reads must wait for one of them, but input must be accepted.

--control starts both ledger nodes."""
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, ledger_count=2)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    cluster.kill_nodes(*cluster.get_names())
    cluster.start_nodes(*(name for name in cluster.get_names() if name != "worker-2" and (IS_CONTROL or name != "ledger-1")))
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(10, 20)))[0] == 200, 40)
    return report_result("is_accepted=True", f"is_accepted={is_accepted} alarms={cluster.list_alarm_codes()}", is_accepted)


run_isolated(run_case)
