"""A dead ledger node is removed. The leader's gauge `fully_replicated`, which the dashboard shows, must then agree with `cluster status`.

--control never has a second ledger node."""
import time

from harness import IS_CONTROL, Cluster, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration="first_ledger_nodes = [ledger-0]")
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.assign_address("ledger-1")
        cluster.write_configuration()
        cluster.start_nodes("ledger-1")
        cluster.run_tally("cluster", "add-ledger", "ledger-1", check=True)
        cluster.kill_nodes("ledger-0")
        time.sleep(15)
        cluster.run_tally("cluster", "remove-ledger", "ledger-0", check=True)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    is_correct = wait_until(lambda: cluster.read_metric("coordinator-0", "fully_replicated") == 1, 20)
    return report_result("the gauge is 1", f"the gauge is {int(is_correct)}", is_correct)


run_isolated(run_case)
