"""Two workers acknowledge records that no other node sees. One loses its disk, and the other only its block log. That loss must be reported.

The block log is deleted in the first round, and overwritten with zeros in the second. --control keeps the second disk."""
import glob
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, write_file


def zero_file(path):
    write_file(path, "\0" * os.path.getsize(path))


def run_round(work_directory, damage_file):
    """Returns the alarms, reconcile's exit code and the billed records."""
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)), names=["worker-0"])
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false before the fault")
    cluster.kill_nodes("coordinator-0", "worker-2")
    cluster.post_records(format_records(create_records(100, 1100)), names=["worker-0"])
    cluster.stop_cluster()
    for path in glob.glob(f"{cluster.directory}/data/worker-0/block-*.log"):
        damage_file(path)
    if not IS_CONTROL:
        cluster.delete_data("worker-1")
    cluster.start_cluster()
    cluster.wait_for_outcomes(1100, timeout=5)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false after the fault")
    report = cluster.list_alarm_codes(), cluster.run_tally("audit", "reconcile").returncode, cluster.read_audit_totals()["billed"]
    cluster.stop_cluster()
    return report


def run_case(work_directory):
    actual = [run_round(f"{work_directory}/{damage_file.__name__}", damage_file) for damage_file in (os.remove, zero_file)]
    expected = [([], 0, 1100) if IS_CONTROL else (["input_possibly_lost"], 1, 100)] * 2
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
