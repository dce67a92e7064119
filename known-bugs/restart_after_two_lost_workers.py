"""Two of five workers are lost in turn, with time for repair. After a restart of the others, input and reads are refused.

--control loses one worker."""
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=5, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    lost_names = ["worker-4"] if IS_CONTROL else ["worker-4", "worker-3"]
    for name in lost_names:
        cluster.kill_nodes(name)
        time.sleep(20)
    live_names = [name for name in cluster.get_names() if name not in lost_names]
    cluster.kill_nodes(*live_names)
    cluster.start_nodes(*live_names)

    def get_statuses():
        return cluster.send_request("worker-0", "/v1/records", format_records(create_records(10, 20)))[0], cluster.send_request("ledger-0", "/v1/totals")[0]

    is_available = wait_until(lambda: get_statuses() == (200, 200), 30)
    return report_result("statuses=(200, 200)", f"statuses={get_statuses()} alarms={cluster.list_alarm_codes()}", is_available)


run_isolated(run_case)
