"""Unread damage in a running worker's logs is newer than the reported scrub. After `cluster scrub`, the totals survive the loss of the other worker and the only ledger node.

--control damages nothing."""
import glob
import os
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def damage_file(path):
    with open(path, "r+b") as file:
        content = bytearray(file.read())
        for offset in range(40, len(content), 16):
            content[offset] ^= 1
        os.pwrite(file.fileno(), content, 0)
        os.fsync(file.fileno())


def has_scrub_since(cluster, start_time):
    age_millis = next(worker["scrub_age_millis"] for worker in cluster.get_leader_status()["workers"] if worker["name"] == "worker-0")
    return age_millis < 1000 * (time.monotonic() - start_time)


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, configuration="settings { checkpoint_interval_millis = 2000 }")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1000)))
    cluster.require_outcomes(1000)
    require_condition(wait_until(lambda: cluster.get_leader_status().get("lineage_batch_count") == 0, 60) and cluster.wait_for_replication(), "no release")
    time.sleep(2)  # The end marker of an idle log rewrites its last page from memory, which would undo the damage.
    damage_time = time.monotonic()
    for path in [] if IS_CONTROL else glob.glob(f"{cluster.directory}/data/worker-0/*.log"):
        damage_file(path)
    reported_scrubs = [has_scrub_since(cluster, damage_time)]
    cluster.run_tally("cluster", "scrub", check=True)
    reported_scrubs.append(has_scrub_since(cluster, damage_time))
    has_found_damage = cluster.read_metric("worker-0", "checkpoint_log_damage_total") > 0
    cluster.kill_nodes("worker-1", "ledger-0")
    cluster.delete_data("worker-1", "ledger-0")
    cluster.start_cluster(check=False, timeout=20)
    has_totals = wait_until(lambda: sum(row["record_count"] for row in cluster.read_rows("/v1/totals") or []) == 1000, 60)
    expected = {"reported_scrubs": [False, True], "has_found_damage": not IS_CONTROL, "has_totals": True}
    actual = {"reported_scrubs": reported_scrubs, "has_found_damage": has_found_damage, "has_totals": has_totals}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
