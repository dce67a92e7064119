"""A restored cluster runs, and its store fails over to a replica that lacks the restore's claim. A second restore from that replica must fence the first restored cluster.

--control uses a replica that has the claim, and lacks only the later batches."""
import shutil
import time

from archive_support import RestoredCluster
from credits_support import post_usage, start_cluster
from harness import IS_CONTROL, USAGE_HEADER, log_step, report_result, run_isolated, wait_until


def run_case(work_directory: str) -> bool:
    archive_directory, replica_directory = f"{work_directory}/archive", f"{work_directory}/replica"
    original = start_cluster(work_directory)
    post_usage(original, 0, 1)
    original.run_tally("backup", check=True)
    original.stop_cluster()
    if not IS_CONTROL:
        shutil.copytree(archive_directory, replica_directory)
    first = RestoredCluster(work_directory, "first")
    first.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1")
    if IS_CONTROL:
        shutil.copytree(archive_directory, replica_directory)
    first.start_cluster()
    for sequence in range(1, 5):
        post_usage(first, sequence, 10)
    shutil.move(archive_directory, archive_directory + "-lost")
    shutil.move(replica_directory, archive_directory)
    second = RestoredCluster(work_directory, "second")
    second.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1")
    wait_until(lambda: "archive_fenced" in first.list_alarm_codes(), 20)
    time.sleep(3)
    log_step(first.get_leader_status().get("alarm_details"))
    actual = {"is_fenced": "archive_fenced" in first.require_alarm_codes(),
              "input_status": first.send_request("worker-0", "/v1/records", USAGE_HEADER + "3,1,0,1,2026-01-10T09:00:00Z,1,0\n", timeout=60)[0],
              "read_status": first.send_request("ledger-0", "/v1/totals", timeout=60)[0]}
    expected = {"is_fenced": True, "input_status": 503, "read_status": 503}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
