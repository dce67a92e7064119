"""On a full disk, `cluster start` starts the nodes, which delete their reserve files, and `cluster stop` stops every node that it started.

--control leaves the disk's space free."""
import glob
import os
import shutil
import subprocess

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, read_file, report_result, require_condition, run_isolated, wait_until


def list_running_nodes():
    names = []
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        try:
            arguments = read_file(path).split("\0")[:-1]
        except OSError:
            continue
        names += arguments[-1:] * ("io.tallystream.cluster.node.NodeMain" in arguments)
    return sorted(names)


def fill_disk(path):
    with open(path, "ab", buffering=0) as file:
        try:
            while file.write(bytes(1 << 20)):
                pass
        except OSError:
            pass


def run_case(work_directory):
    os.makedirs(directory := f"{work_directory}/cluster")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=0700", "tmpfs", directory], check=True)
    cluster = Cluster(work_directory)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(wait_until(lambda: len(glob.glob(f"{directory}/data/*/reserve")) == len(cluster.get_names()), 30), "a node has no reserve file")
    cluster.stop_cluster()
    if not IS_CONTROL:
        fill_disk(f"{directory}/filler")
    start_exit_code = cluster.start_cluster(check=False, timeout=60).returncode
    log_step(f"running={list_running_nodes()} free_bytes={shutil.disk_usage(directory).free}")
    if not IS_CONTROL:
        os.unlink(f"{directory}/filler")
    wait_until(lambda: cluster.send_request("coordinator-0", "/health")[0] == 200, 15)
    cluster.run_tally("cluster", "stop")
    running_names = list_running_nodes()
    restart_exit_code = cluster.start_cluster(check=False, timeout=60).returncode
    actual = {"start_exit_code": start_exit_code, "running_after_stop": running_names, "restart_exit_code": restart_exit_code}
    expected = {"start_exit_code": 0, "running_after_stop": [], "restart_exit_code": 0}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
