"""A worker is restarted, and so reads its earlier log files through the page cache. The sectors of its checkpoints then fail, which failed_sectors.c simulates.
`tally cluster scrub` rereads only the page cache, and reports that the data is verified. The operator therefore discards the other domain's disks.
Once the kernel has evicted those pages, the totals have no readable copy.

--control does not restart the worker. The scrub then reads the device, and the checkpoints are repaired."""
import glob
import os
import subprocess
import time

from core_support import send_usage
from harness import Cluster, IS_CONTROL, START_MILLIS, find_source_file, log_step, report_result, require_condition, run_isolated, wait_until

RECORD_COUNT, PAGE_BYTES = 20_000, 4096


def count_billed_records(cluster):
    rows = cluster.read_rows("/v1/totals")
    return None if rows is None else sum(row["record_count"] for row in rows)


def run_case(work_directory):
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", f"{work_directory}/failed_sectors.so", find_source_file("failed_sectors.c"), "-ldl"], check=True)
    os.environ.update(FAILED_SECTOR_DIRECTORY=work_directory, LD_PRELOAD=f"{work_directory}/failed_sectors.so")
    cluster = Cluster(work_directory, worker_count=2, configuration="settings { checkpoint_interval_millis = 2000 }")
    cluster.start_cluster()
    send_usage(cluster, 1, RECORD_COUNT, START_MILLIS)
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(wait_until(lambda: cluster.get_leader_status().get("lineage_batch_count") == 0, 60) and cluster.wait_for_replication(), "no release")
    if not IS_CONTROL:
        cluster.kill_nodes("worker-0")
        cluster.start_nodes("worker-0")
    time.sleep(8)
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    paths = glob.glob(f"{cluster.directory}/data/worker-0/checkpoint-*.log")
    for path in paths:
        # The last two pages stay readable, because appends share them.
        with open(f"{work_directory}/{os.stat(path).st_ino}", "w") as flag:
            flag.truncate(max(0, os.path.getsize(path) - 2 * PAGE_BYTES))
    is_scrubbed = cluster.run_tally("cluster", "scrub", timeout=25).returncode == 0
    log_step(f"checkpoint_log_read_errors_total={cluster.read_metric('worker-0', 'checkpoint_log_read_errors_total')}")
    if is_scrubbed:
        for path in filter(os.path.exists, paths):  # The repair deletes a file that it has emptied.
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        cluster.kill_nodes("worker-1", "ledger-0")
        cluster.delete_data("worker-1", "ledger-0")
        cluster.start_cluster(check=False, timeout=20)
    wait_until(lambda: count_billed_records(cluster) == RECORD_COUNT, 30)
    record_count = count_billed_records(cluster)
    return report_result(f"record_count={RECORD_COUNT} in the totals",
                         f"record_count={record_count} (None means that reads fail) is_scrubbed={is_scrubbed} alarms={cluster.list_alarm_codes()}", record_count == RECORD_COUNT)


run_isolated(run_case)
