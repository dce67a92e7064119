"""docs/runbook.md: a node deletes its reserve file to start on a full disk.

The host has one file system for the data and the temporary directory, and `tally node` starts the node. --control has the temporary directory on another one."""
import os
import subprocess

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, read_file, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory)
    os.makedirs(data_directory := f"{cluster.directory}/data/ledger-0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=0700", "tmpfs", data_directory], check=True)
    os.mkdir(temporary_directory := f"{work_directory if IS_CONTROL else data_directory}/tmp")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(wait_until(lambda: os.path.exists(f"{data_directory}/reserve"), 30), "ledger-0 has no reserve file")
    cluster.kill_nodes("ledger-0")
    subprocess.run(["dd", "if=/dev/zero", f"of={data_directory}/.filler", "bs=1M"], capture_output=True)
    with open(log_path := f"{work_directory}/node.log", "w") as log_file:
        process = subprocess.Popen(["bin/tally", "node", "--config", f"{cluster.directory}/cluster.conf", "--name", "ledger-0"], stdout=log_file, stderr=log_file,
                                   env=os.environ | {"TMPDIR": temporary_directory})
    wait_until(lambda: process.poll() is not None or cluster.read_audit_totals(), 60)
    log_step(read_file(log_path)[-300:])
    actual = {"exit_code": process.poll(), "billed": cluster.read_audit_totals().get("billed")}
    expected = {"exit_code": None, "billed": 100}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
