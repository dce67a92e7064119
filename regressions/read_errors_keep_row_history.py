"""The ledger's device reads fail with EIO for 3 s, while cached pages stay readable. No stored byte changes, so the row history must survive.

In each round, direct I/O is unavailable for another reason; see device_read_faults.c. --control injects only the read errors.
TMPDIR must be on a disk file system, such as ext4."""
import glob
import os
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, log_step, preload_read_faults, report_result, require_condition, run_isolated, wait_until, write_file

RECORD_COUNT = 1000
BATCH_RECORD_COUNT = 200


def evict_cached_pages(directory):
    for path in filter(os.path.isfile, glob.glob(f"{directory}/**", recursive=True)):
        try:
            with open(path, "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass


def run_round(work_directory, flag_name):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration="settings.checkpoint_interval_millis = 2000")
    data_directory = f"{cluster.directory}/data/ledger-0"
    os.environ |= {"FAULT_DATA_DIRECTORY": data_directory, "FAULT_FLAG_DIRECTORY": work_directory}
    if not IS_CONTROL:
        write_file(f"{work_directory}/{flag_name}", "")
    cluster.start_cluster()
    for end_sequence in range(BATCH_RECORD_COUNT, RECORD_COUNT + 1, BATCH_RECORD_COUNT):
        cluster.post_records(format_records((1, 1, sequence, sequence + 1, START_MILLIS, 1, 0) for sequence in range(end_sequence - BATCH_RECORD_COUNT, end_sequence)))
        cluster.require_outcomes(end_sequence)
    require_condition(wait_until(lambda: cluster.get_leader_status().get("pending_record_count") == 0, 30), "records stay pending")
    last_batch = cluster.get_leader_status()["published_batch"]

    def read_history():
        """Returns the HTTP statuses and the row count of the batches 1 to last_batch."""
        responses = [cluster.send_request("ledger-0", f"/v1/batches/{batch}/rows") for batch in range(1, last_batch + 1)]
        return sorted({status for status, _ in responses}), sum(body.count("\n") for status, body in responses if status == 200)

    # Before the release, a replay would restore the row history.
    require_condition(wait_until(lambda: cluster.read_metric("coordinator-0", "released_batch") >= last_batch, 120), f"batch={last_batch} is not released")
    expected_history = ([200], RECORD_COUNT)
    require_condition(read_history() == expected_history, "the row history is incomplete before the fault")
    evict_cached_pages(data_directory)
    write_file(f"{work_directory}/fail_reads", "")
    failed_history, totals_status = read_history(), cluster.send_request("ledger-0", "/v1/totals")[0]
    time.sleep(3)
    os.remove(f"{work_directory}/fail_reads")
    require_condition(failed_history != expected_history, "no read failed")
    log_step(f"{flag_name}: during the read errors, history={failed_history} totals_status={totals_status}")
    has_exact_totals = wait_until(lambda: sum(row["record_count"] for row in cluster.read_rows("/v1/totals") or []) == RECORD_COUNT, 90)
    has_history = wait_until(lambda: read_history() == expected_history, 15)
    log_step(f"{flag_name}: afterwards, history={read_history()} has_exact_totals={has_exact_totals}")
    cluster.kill_nodes(*cluster.get_names())
    return has_exact_totals and has_history


def run_case(work_directory):
    preload_read_faults(work_directory)
    results = {flag_name: run_round(f"{work_directory}/{flag_name}", flag_name) for flag_name in ("fail_direct_open", "large_blocks")}
    return report_result("exact totals and the whole row history in each round", results, all(results.values()))


run_isolated(run_case)
