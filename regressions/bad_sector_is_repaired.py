"""A worker starts with a bad sector in its block log, while the other domains are intact. Repair must restore fully_replicated without an operator.
`cluster scrub` must then succeed, and disk_unreadable must stay.

--control injects no read error."""
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, preload_read_faults, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster(timeout=240)
    cluster.post_records(format_records(create_records(0, 1000)), timeout=120, names=["worker-0"])
    cluster.require_outcomes(1000, timeout=120)
    require_condition(cluster.wait_for_replication(120), "fully_replicated is false before the fault")
    cluster.kill_nodes("worker-0")
    os.environ |= {"FAULT_DATA_DIRECTORY": f"{cluster.directory}/data/worker-0", "FAULT_FLAG_DIRECTORY": work_directory}
    preload_read_faults(work_directory)
    if not IS_CONTROL:
        write_file(f"{work_directory}/bad_sector", "")
    cluster.start_cluster(check=False)
    # The restarted worker's acknowledgement excludes a status from before the restart.
    cluster.post_records(format_records(create_records(1000, 1010)), timeout=120, names=["worker-0"])
    cluster.require_outcomes(1010, timeout=120)
    is_replicated = cluster.wait_for_replication(25)
    scrub_code = cluster.run_tally("cluster", "scrub").returncode
    has_alarm = wait_until(lambda: "disk_unreadable" in cluster.list_alarm_codes(), 5 if IS_CONTROL else 60)
    actual = {"fully_replicated": is_replicated, "scrub_code": scrub_code, "disk_unreadable": has_alarm}
    expected = {"fully_replicated": True, "scrub_code": 0, "disk_unreadable": not IS_CONTROL}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
