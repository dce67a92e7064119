"""One frame of 4,096 records emits 5,000 events for each. A frame is never divided, so the ledger node exits with an exhausted heap, and again at its next start.

The workers have heaps of 1,200 MiB, and the ledger node one of 128 MiB. --control emits one event for each record."""
from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, wait_until
from stress_support import StressCluster

RECORD_COUNT, KEY_FACTOR = 4_096, 7_919_023_757


def run_case(work_directory):
    cluster = StressCluster(work_directory, worker_count=2, coordinator_count=1, heap_sizes={"ledger": "128m", "worker": "1200m"},
                            configuration=format_job_configuration(work_directory, "EmittingJob"))
    cluster.start_cluster()
    cluster.post_records("site_id,stream_id,sequence,key,size\n" + "".join(f"1,1,{sequence},{sequence * KEY_FACTOR},{1 if IS_CONTROL else 5000}\n" for sequence in range(RECORD_COUNT)))
    wait_until(lambda: cluster.read_audit_totals().get("billed") == RECORD_COUNT or cluster.list_exited_nodes(), 60)
    exited_nodes = cluster.list_exited_nodes()
    log_step(cluster.find_log_lines("ledger-0", "OutOfMemoryError")[:1])
    cluster.start_cluster(check=False, timeout=40)
    wait_until(lambda: cluster.read_audit_totals().get("billed") == RECORD_COUNT or cluster.list_exited_nodes(), 30)
    actual = {"exited_nodes": exited_nodes, "exited_after_restart": cluster.list_exited_nodes(), "billed": cluster.read_audit_totals().get("billed")}
    expected = {"exited_nodes": [], "exited_after_restart": [], "billed": RECORD_COUNT}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
