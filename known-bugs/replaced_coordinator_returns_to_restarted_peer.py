"""A partitioned coordinator is replaced at the same address, and a follower restarts. Later the old process takes the address back, while the leader is paused.

The restarted follower lags, admits the old process, and they elect a leader that lacks committed entries. Billing stops at a fork.
The cluster has feature level 4, at which no peer reports the replaced process.
An nftables rule selects the process that has the address. --control does not restart the follower."""
import os
import shutil
import signal
import subprocess
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from operator_support import count_billed_records

OLD_ADDRESS, NEW_ADDRESS = "127.0.8.1", "127.0.9.1"
GROUP_IDS = {OLD_ADDRESS: 2001, NEW_ADDRESS: 2002}


def route_address(host, listen_address):
    """Forwards host to listen_address, and drops every packet of the other machine's process."""
    other_group_id = next(group_id for address, group_id in GROUP_IDS.items() if address != listen_address)
    rules = (f"flush ruleset\ntable ip machines {{\nchain translation {{\ntype nat hook output priority -100\nip daddr {host} dnat to {listen_address}\n}}\n"
             f"chain partition {{\ntype filter hook output priority 0\nmeta skgid {other_group_id} drop\n}}\n}}\n")
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def start_machine(cluster, directory, listen_address):
    os.makedirs(f"{directory}/logs", exist_ok=True)
    for file_name in ("cluster.conf", "admin.secret"):
        shutil.copy(f"{cluster.directory}/{file_name}", directory)
    route_address(cluster.addresses["coordinator-0"][0], listen_address)
    with open(f"{directory}/logs/coordinator-0.log", "a") as log_file:
        return subprocess.Popen(["bin/tally", "node", "--config", f"{directory}/cluster.conf", "--name", "coordinator-0", "--listen-address", listen_address],
                                stdout=log_file, stderr=subprocess.STDOUT, group=GROUP_IDS[listen_address])


def require_ready(cluster, name):
    require_condition(wait_until(lambda: cluster.send_request(name, "/ready", timeout=1)[0] == 200, 120) and cluster.wait_for_replication(120), f"{name} has not caught up")
    log_step(f"{name} is ready")


def bill_records(cluster, first_sequence):
    cluster.post_records(format_records(create_records(first_sequence, first_sequence + 100)), timeout=120)
    cluster.require_outcomes(first_sequence + 100, timeout=120)


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2)
    cluster.start_nodes(*cluster.get_names()[1:])
    require_condition(wait_until(lambda: os.path.exists(f"{cluster.directory}/admin.secret"), 120), "admin.secret does not exist")
    old_process = start_machine(cluster, f"{work_directory}/old", OLD_ADDRESS)
    bill_records(cluster, 0)
    require_ready(cluster, "coordinator-0")
    new_process = start_machine(cluster, f"{work_directory}/new", NEW_ADDRESS)
    require_ready(cluster, "coordinator-0")
    leader_name = cluster.get_leader_status().get("name")
    current_name, lagging_name = sorted(["coordinator-1", "coordinator-2"], key=lambda name: name != leader_name)
    if not IS_CONTROL:
        cluster.kill_nodes(lagging_name)
        cluster.start_nodes(lagging_name)
    require_ready(cluster, lagging_name)
    time.sleep(3)
    cluster.signal_nodes(signal.SIGSTOP, lagging_name)
    for first_sequence in (100, 200, 300):
        bill_records(cluster, first_sequence)
        time.sleep(1)
    new_process.kill()
    cluster.signal_nodes(signal.SIGSTOP, current_name)
    route_address(cluster.addresses["coordinator-0"][0], OLD_ADDRESS)
    cluster.signal_nodes(signal.SIGCONT, lagging_name)
    wait_until(lambda: "history_forked" in cluster.list_alarm_codes(), 20)
    log_step(f"leader={cluster.get_leader_status().get('name')} alarms={cluster.list_alarm_codes()}")
    old_process.kill()
    start_machine(cluster, f"{work_directory}/new", NEW_ADDRESS)
    cluster.signal_nodes(signal.SIGCONT, current_name)

    def is_billed():
        cluster.send_request("worker-0", "/v1/records", format_records(create_records(400, 500)))
        return count_billed_records(cluster) == 500

    # A fork persists until an operator resolves it.
    wait_until(lambda: is_billed() or "history_forked" in cluster.list_alarm_codes(), 60, 1)
    billed_count = count_billed_records(cluster)
    return report_result("billed_count=500", f"billed_count={billed_count} alarms={cluster.list_alarm_codes()}", billed_count == 500)


run_isolated(run_case)
