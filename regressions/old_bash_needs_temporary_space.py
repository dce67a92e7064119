"""With bash 5.0 or earlier, `tally node` still fails if its temporary directory is on the full disk, because a here-string needs a file.

OLD_BASH_DIRECTORY names the directory of such a bash; without it, BASH_COMPAT=50 selects that behaviour. --control has the temporary directory on another file system."""
import os
import subprocess

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, read_file, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=2)
    os.makedirs(data_directory := f"{cluster.directory}/data/ledger-0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=0700", "tmpfs", data_directory], check=True)
    os.mkdir(temporary_directory := f"{work_directory if IS_CONTROL else data_directory}/tmp")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(wait_until(lambda: os.path.exists(f"{data_directory}/reserve"), 30), "ledger-0 has no reserve file")
    cluster.kill_nodes("ledger-0")
    subprocess.run(["dd", "if=/dev/zero", f"of={data_directory}/.filler", "bs=1M"], capture_output=True)
    bash_directory = os.environ.get("OLD_BASH_DIRECTORY")
    environment = os.environ | {"TMPDIR": temporary_directory} | ({"PATH": f"{bash_directory}:{os.environ['PATH']}"} if bash_directory else {"BASH_COMPAT": "50"})
    with open(log_path := f"{work_directory}/node.log", "w") as log_file:
        process = subprocess.Popen(["bin/tally", "node", "--config", f"{cluster.directory}/cluster.conf", "--name", "ledger-0"], stdout=log_file, stderr=log_file, env=environment)
    wait_until(lambda: process.poll() is not None or cluster.read_audit_totals(), 60)
    log_step(read_file(log_path)[-300:])
    actual = {"exit_code": process.poll(), "billed": cluster.read_audit_totals().get("billed")}
    expected = {"exit_code": None, "billed": 100}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
