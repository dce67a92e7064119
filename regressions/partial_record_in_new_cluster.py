"""A record is late for one of two windows, and is corrected. An export for a new cluster has it once, and a fork keeps each window once.

--control exports nothing."""
import csv
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, read_file, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
WINDOW_START_MILLIS = START_MILLIS // 10_000 * 10_000 - 600_000


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "SlidingUsageJob") + "settings { checkpoint_interval_millis = 600000 }")

    def send_record(record_id, offset_seconds, byte_count, outcome_count):
        cluster.post_records(f"{HEADER}{record_id},7,{WINDOW_START_MILLIS + 1000 * offset_seconds},{byte_count}\n")
        cluster.require_outcomes(outcome_count)

    cluster.start_cluster()
    cluster.back_up_coordinator()
    send_record("1,1,0", 25, 0, 1)
    time.sleep(12)
    send_record("1,1,1", 25, 0, 2)
    send_record("1,1,2", 15, 100, 3)
    export = cluster.run_tally("ledger", "rejects", "--site", "1", "--reason", "partial_record", "--bill-anyway", "--format", "csv", check=True)
    row = next(csv.DictReader(export.stdout.splitlines()))
    send_record(f"1,{row['stream_id']},{row['sequence']}", 15, 100, 4)
    if not IS_CONTROL:
        cluster.stop_cluster()
        cluster.run_tally("cluster", "export-records", "--after-batch", "0", "--output", f"{work_directory}/rescued", check=True)
        records, excluded = (read_file(f"{work_directory}/rescued/{name}.csv") for name in ("records", "excluded-records"))
        if "\n1,1,2," not in records or row["stream_id"] in records or ",100,redundant_completion" not in excluded:
            return report_result("sequence=2 is exported, and its completion is excluded", records + excluded, False)
    cluster.restore_coordinator_and_resolve_fork()
    cluster.require_outcomes(4)
    byte_count = sum(row["bytes"] for row in cluster.read_rows("/v1/totals"))
    return report_result("bytes=200", f"bytes={byte_count}", byte_count == 200)


run_isolated(run_case)
