"""After all nodes were killed, one of three coordinators stays down. Records are acknowledged, but not billed.

--control starts every node."""
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.kill_nodes(*cluster.get_names())
    cluster.start_nodes(*(name for name in cluster.get_names() if IS_CONTROL or name != "coordinator-2"))
    is_acknowledged = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_records(create_records(10, 20)))[0] == 200, 20)
    is_billed = cluster.wait_for_outcomes(20, 15)
    return report_result("acknowledged=True billed=True", f"acknowledged={is_acknowledged} billed={is_billed}", is_billed)


run_isolated(run_case)
