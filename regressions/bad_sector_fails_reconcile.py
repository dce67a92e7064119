"""Two workers acknowledge records that no other node sees. One loses its disk, and the other starts with a bad sector.
`audit reconcile` must fail until the sector is readable, and the records must then be billed.

--control injects no read error."""
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, preload_read_faults, report_result, require_condition, run_isolated, write_file


def run_reconcile(cluster):
    """Returns reconcile's exit code and whether the alarm input_unreadable is raised."""
    return cluster.run_tally("audit", "reconcile").returncode, "input_unreadable" in cluster.list_alarm_codes()


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)), names=["worker-0"])
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false before the fault")
    cluster.kill_nodes("coordinator-0", "worker-2")
    cluster.post_records(format_records(create_records(100, 1100)), names=["worker-0"])
    cluster.stop_cluster()
    cluster.delete_data("worker-1")
    os.environ |= {"FAULT_DATA_DIRECTORY": f"{cluster.directory}/data/worker-0", "FAULT_FLAG_DIRECTORY": work_directory}
    preload_read_faults(work_directory)
    if not IS_CONTROL:
        write_file(f"{work_directory}/bad_sector", "")
    cluster.start_cluster()
    actual = {"bad_sector": (bool(cluster.wait_for_outcomes(1100, timeout=5)), *run_reconcile(cluster))}

    cluster.kill_nodes("worker-0")
    del os.environ["LD_PRELOAD"]
    cluster.start_cluster()
    cluster.require_outcomes(1100)
    actual["readable"] = run_reconcile(cluster)
    expected = {"bad_sector": (True, 0, False) if IS_CONTROL else (False, 1, True), "readable": (0, False)}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
