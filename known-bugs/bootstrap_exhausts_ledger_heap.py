"""The state of each of two partitions takes 160 MB, which two ledger nodes with heaps of 128 MiB store, merge and export. One of them then loses its disk.
To bootstrap its standbys, the healthy node builds the whole image in its heap, and exits with OutOfMemoryError. No memory alarm precedes that, and billing stops.

--control has 64 partitions."""
import time

from core_support import count_csv_rows, count_heap_exhaustions, format_heap_options, list_stopped_nodes, require_all_running, send_sessions
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until

KEY_COUNT = 160_000


def run_case(work_directory):
    # A short row history stands for a cluster that is older than its history, so that the standby cannot replay every batch.
    configuration = format_job_configuration(work_directory, "SessionDetailsJob") + format_heap_options(ledger=128, worker=1200)
    configuration += "batch_interval = 200ms\nsettings { ledger_history_bytes = 50000000, checkpoint_interval_millis = 5000 }\n"
    cluster = Cluster(work_directory, worker_count=2, ledger_count=2, coordinator_count=1, partition_count=64 if IS_CONTROL else 2, configuration=configuration)
    cluster.start_cluster()
    require_condition(send_sessions(cluster, 0, KEY_COUNT, request_record_count=4000)[1], "the input was not billed")
    require_condition(count_csv_rows(cluster, "ledger-0", "/v1/totals") == (200, KEY_COUNT), "the export failed")
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    require_all_running(cluster)
    log_step(f"alarms before the disk loss: {cluster.list_alarm_codes()}")
    cluster.kill_nodes("ledger-1")
    cluster.delete_data("ledger-1")
    cluster.run_tally("cluster", "start", "--node", "ledger-1", timeout=30)
    time.sleep(5)
    wait_until(lambda: list_stopped_nodes(cluster) or cluster.get_leader_status().get("fully_replicated"), 40)
    is_billed = send_sessions(cluster, KEY_COUNT, KEY_COUNT + 1, timeout=45)[1]
    log_step(f"alarms: {cluster.list_alarm_codes()}")
    actual = {"is_billed": is_billed, "stopped": list_stopped_nodes(cluster), "heap_exhaustions": count_heap_exhaustions(cluster, "ledger")}
    expected = {"is_billed": True, "stopped": [], "heap_exhaustions": 0}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
