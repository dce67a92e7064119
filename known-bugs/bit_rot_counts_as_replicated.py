"""Damage in a running worker's logs leaves fully_replicated true. Discarding the other worker and the only ledger node then loses the totals.

--control damages nothing."""
import glob
import os

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def damage_file(path):
    with open(path, "r+b") as file:
        content = bytearray(file.read())
        for offset in range(40, len(content), 16):
            content[offset] ^= 1
        os.pwrite(file.fileno(), content, 0)
        os.fsync(file.fileno())


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, configuration="settings { checkpoint_interval_millis = 2000 }")
    expected = "fully_replicated is false, or the totals survive"
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1000)))
    cluster.require_outcomes(1000)
    require_condition(wait_until(lambda: cluster.get_leader_status().get("lineage_batch_count") == 0, 60) and cluster.wait_for_replication(), "no release")
    for path in [] if IS_CONTROL else glob.glob(f"{cluster.directory}/data/worker-0/*.log"):
        damage_file(path)
    if wait_until(lambda: cluster.read_metric("worker-0", "checkpoint_log_damage_total") > 0, 5) or not cluster.wait_for_replication():
        return report_result(expected, "the damage was found", True)
    cluster.kill_nodes("worker-1", "ledger-0")
    cluster.delete_data("worker-1", "ledger-0")
    cluster.start_cluster(check=False, timeout=20)
    is_readable = wait_until(lambda: cluster.read_rows("/v1/totals"), 20)
    return report_result(expected, f"fully_replicated was true; totals_readable={is_readable} alarms={cluster.list_alarm_codes()}", is_readable)


run_isolated(run_case)
