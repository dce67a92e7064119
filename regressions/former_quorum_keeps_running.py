"""The coordinators are paused and replaced at other addresses. Billing continues after they resume."""
import os
import signal
import time

from harness import Cluster, create_records, format_records, read_file, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory)
    coordinator_names = cluster.get_names("coordinator")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    former_pids = [int(read_file(f"{cluster.directory}/run/{name}.pid")) for name in coordinator_names]
    cluster.signal_nodes(signal.SIGSTOP, *coordinator_names)
    for index, name in enumerate(coordinator_names):
        os.remove(f"{cluster.directory}/run/{name}.pid")
        cluster.addresses[name] = (f"127.0.4.{index + 1}", 7400)
    cluster.kill_nodes(*cluster.get_names("ledger"), *cluster.get_names("worker"))
    # The former coordinators keep their directories, without which they would exit.
    for name in cluster.get_names("ledger") + cluster.get_names("worker"):
        os.renames(f"{cluster.directory}/data/{name}", f"{cluster.directory}/new-data/{name}")
    cluster.configuration = "data_root = new-data"
    cluster.write_configuration()
    cluster.start_cluster(check=False)
    for _ in range(2):
        cluster.run_tally("cluster", "resolve-fork", "--yes", check=True)
    for pid in former_pids:
        os.kill(pid, signal.SIGCONT)
    for first_sequence in range(10, 60, 10):
        time.sleep(1)
        cluster.post_records(format_records(create_records(first_sequence, first_sequence + 10)))
        cluster.require_outcomes(first_sequence + 10, timeout=20)
    running_count = sum(bool(read_file(f"/proc/{pid}/cmdline")) for pid in former_pids)
    return report_result("3 former coordinators", f"{running_count} former coordinators", running_count == 3)


run_isolated(run_case)
