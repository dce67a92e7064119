"""The ledger node answers only every 1.5 s, whatever a batch's size. Input is limited although no node is busy.

--control does not pause the node."""
import signal
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="job = period-totals")
    cluster.start_cluster()
    rate_limits = []
    for index in range(20):
        if not IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "ledger-0")
        cluster.post_records(format_records(create_records(100 * index, 100 * index + 100)))
        time.sleep(1.5)
        cluster.signal_nodes(signal.SIGCONT, "ledger-0")
        time.sleep(0.1)
        rate_limits.append(cluster.read_metric("coordinator-0", "admission_records_per_second"))
    rate_limit = max(rate_limits[-8:])
    return report_result("no limit", f"admission_records_per_second={rate_limit}", rate_limit == 0)


run_isolated(run_case)
