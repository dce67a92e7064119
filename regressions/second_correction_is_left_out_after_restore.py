"""In a cluster that was once restored, a reject's correction is rejected in turn, which closes the first reject.
Once that closed reject is deleted, `tally send` takes the original for billed, and leaves out the second correction. Its usage is in no total.

--control uses a cluster that was not restored. --retain keeps the closed reject.
A small ledger_reject_bytes only shortens the wait: closed rejects are deleted at half of it, or with their batch."""
import csv
import sys
import time

from harness import IS_CONTROL, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from operator_support import LocalCluster, count_billed_records

FUTURE_MILLIS = 10 * 86_400_000


def correct_rejects(cluster, path, site_id, event_time):
    """Exports the open rejects of site_id, and sends them with event_time."""
    cluster.run_tally("ledger", "rejects", "--site", str(site_id), "--output", path, check=True, quiet=True)
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(row | {"event_time": event_time} for row in rows)
    return cluster.run_tally("send", path)


def count_closed_rejects(cluster):
    rows = cluster.read_rows("/v1/rejects?include_closed=1&site_id=1")
    return None if rows is None else sum(row["reject_resolution"] != "open" for row in rows)


def run_case(work_directory):
    archive_directory, now_millis = f"{work_directory}/archive", int(time.time() * 1000)
    settings = "" if "--retain" in sys.argv else "settings { ledger_reject_bytes = 20000 }"
    cluster = LocalCluster(work_directory, coordinator_count=1, configuration=f'archive = "{archive_directory}"\n{settings}')
    cluster.start_cluster()
    cluster.post_records(format_records([(2, 1, 0, 2000, now_millis, 1, 1)]))
    cluster.require_outcomes(1)
    if not IS_CONTROL:
        cluster.run_tally("backup", check=True)
        cluster.stop_cluster()
        cluster = cluster.restore_archive(f"{work_directory}/restored", archive_directory, "--coordinators", "1", "--workers", "3")
        cluster.start_cluster()
        cluster.run_tally("cluster", "dismiss-loss", "1", check=True)
    cluster.post_records(format_records([(1, 1, sequence, 1000, now_millis + FUTURE_MILLIS, 10, 100) for sequence in range(10)]))
    cluster.require_outcomes(11)
    correct_rejects(cluster, f"{work_directory}/first.csv", 1, now_millis + FUTURE_MILLIS // 2)
    cluster.require_outcomes(21)
    require_condition(count_closed_rejects(cluster) == 10, "the first corrections did not close the rejects")

    # The dismissed rejects of another site displace the closed ones.
    for index in range(12):
        cluster.post_records(format_records([(3, 1, 1000 * index + offset, 3000, now_millis + FUTURE_MILLIS, offset * 7919, offset * 104729) for offset in range(1000)]))
        cluster.require_outcomes(21 + 1000 * (index + 1))
        cluster.run_tally("ledger", "dismiss", "--site", "3", check=True, quiet=True)
        if wait_until(lambda: count_closed_rejects(cluster) == 0, 1):
            break
    is_deleted = wait_until(lambda: count_closed_rejects(cluster) == 0, 5 if "--retain" in sys.argv else 20)
    log_step(f"is_deleted={is_deleted}")
    require_condition(is_deleted or "--retain" in sys.argv, "the closed rejects were not deleted")
    result = correct_rejects(cluster, f"{work_directory}/second.csv", 1, now_millis)
    wait_until(lambda: count_billed_records(cluster) == 11, 10)
    actual = {"exit_code": result.returncode, "billed": count_billed_records(cluster)}
    expected = {"exit_code": 0, "billed": 11}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
