"""A coordinator that was unreachable during a peer's restart must accept that peer's later final state. With the third coordinator dead, the peer's orderly restart would otherwise leave no leader.

The machine of coordinator-0 is suspended while coordinator-2 restarts after SIGTERM. It resumes, and the cluster is fully replicated.
Then coordinator-1 dies, and coordinator-2 restarts after SIGTERM again. --control leaves the first restart out."""
import signal

from connectors_support import block_traffic, restore_traffic
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until
from operator_support import count_billed_records


def restart_node(cluster, name):
    cluster.run_tally("cluster", "stop", "--node", name, check=True)
    cluster.run_tally("cluster", "start", "--node", name, timeout=30)


def bill_records(cluster, first_sequence):
    cluster.post_records(format_records(create_records(first_sequence, first_sequence + 100)))
    cluster.require_outcomes(first_sequence + 100)


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2)
    cluster.start_cluster()
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0")
    block_traffic("suspension", f"ip daddr {cluster.addresses['coordinator-0'][0]}")
    bill_records(cluster, 0)
    bill_records(cluster, 100)
    if not IS_CONTROL:
        restart_node(cluster, "coordinator-2")
    bill_records(cluster, 200)
    restore_traffic("suspension")
    cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
    bill_records(cluster, 300)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    cluster.kill_nodes("coordinator-1")
    bill_records(cluster, 400)
    bill_records(cluster, 500)
    restart_node(cluster, "coordinator-2")
    cluster.post_records(format_records(create_records(600, 700)))
    is_billed = wait_until(lambda: count_billed_records(cluster) == 700, 30)
    if not is_billed:
        cluster.run_tally("cluster", "status")
    return report_result("billed_count=700 with a leader", f"billed_count={count_billed_records(cluster)} leader={cluster.get_leader_status().get('name')}", is_billed)


run_isolated(run_case)
