"""A worker starts with a bad sector in its block log, and a new leader cannot rule out that it hides an only copy.
`cluster scrub` must fail and name it until its disk is replaced, and no record may be lost.

--control injects no read error."""
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, preload_read_faults, report_result, require_condition, run_isolated, write_file


def run_scrub(cluster):
    """Returns the exit code, whether the error names worker-0, fully_replicated, and the alarms."""
    result = cluster.run_tally("cluster", "scrub")
    return result.returncode, "bad sectors on [worker-0]" in result.stderr, cluster.wait_for_replication(15), cluster.list_alarm_codes()


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1000)))
    cluster.require_outcomes(1000)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false before the fault")
    cluster.kill_nodes("coordinator-0", "worker-0")
    os.environ |= {"FAULT_DATA_DIRECTORY": f"{cluster.directory}/data/worker-0", "FAULT_FLAG_DIRECTORY": work_directory}
    preload_read_faults(work_directory)
    if not IS_CONTROL:
        write_file(f"{work_directory}/bad_sector", "")
    cluster.start_cluster()
    actual = {"bad_sector": run_scrub(cluster)}

    cluster.kill_nodes("coordinator-0", "worker-0")
    cluster.start_cluster()
    actual["restarted"] = run_scrub(cluster)

    cluster.kill_nodes("worker-0")
    cluster.delete_data("worker-0")
    del os.environ["LD_PRELOAD"]
    cluster.start_cluster()
    actual |= {"replaced": run_scrub(cluster), "billed": cluster.read_audit_totals()["billed"]}
    success, refusal = (0, False, True, []), (1, True, False, ["disk_unreadable"])
    expected = dict.fromkeys(("bad_sector", "restarted"), success if IS_CONTROL else refusal) | {"replaced": success, "billed": 1000}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
