"""A new cluster must reach feature level 5 if SIGINT ended its first start, if it is started node by node, or if a data directory is an empty mount point.

--control has none of these triggers."""
import os
import signal
import subprocess

from harness import Cluster, IS_CONTROL, report_result, require_condition, run_isolated, wait_until


def start_after_interruption(cluster):
    process = subprocess.Popen(cluster.create_command("cluster", "start"), preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    ledger_directory = f"{cluster.directory}/data/ledger-0"
    require_condition(wait_until(lambda: os.path.exists(ledger_directory) and os.listdir(ledger_directory), 120, 0.01), "ledger-0 has no data")
    process.send_signal(signal.SIGINT)
    require_condition(process.wait() != 0, "the start ended before SIGINT")
    cluster.start_cluster()


def start_node_by_node(cluster):
    cluster.start_nodes(*cluster.addresses)


def start_with_mount_point(cluster):
    os.makedirs(f"{cluster.directory}/data/ledger-0/lost+found", mode=0o700)
    cluster.start_cluster()


def run_case(work_directory):
    levels = {}
    for start in (start_after_interruption, start_node_by_node, start_with_mount_point):
        cluster = Cluster(f"{work_directory}/{start.__name__}", worker_count=2, coordinator_count=1, partition_count=2)
        (Cluster.start_cluster if IS_CONTROL else start)(cluster)
        wait_until(lambda: cluster.read_metric("coordinator-0", "feature_level"), 60)
        levels[start.__name__] = cluster.read_metric("coordinator-0", "feature_level")
        cluster.stop_cluster()
    return report_result(dict.fromkeys(levels, 5), levels, set(levels.values()) == {5})


run_isolated(run_case)
