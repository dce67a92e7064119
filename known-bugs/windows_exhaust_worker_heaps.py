"""The open windows of one partition outgrow the heaps of 128 MiB. A job with windows has no limit on a partition's state, so a worker exits.

--control sends 1,000 subscribers."""
from core_support import count_heap_exhaustions, format_heap_options, list_stopped_nodes
from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
RECORD_COUNT, REQUEST_RECORD_COUNT = 6_000_000, 25_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "IntervalUsageJob") + format_heap_options(ledger=1000, worker=128) + "batch_interval = 200ms\n"
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=1, configuration=configuration)
    cluster.start_cluster()
    for start in range(0, RECORD_COUNT, REQUEST_RECORD_COUNT):
        end = start + REQUEST_RECORD_COUNT
        body = HEADER + "".join(f"1,1,{sequence},{sequence % 1000 if IS_CONTROL else sequence},{START_MILLIS},100\n" for sequence in range(start, end))

        def has_ended():
            return count_heap_exhaustions(cluster, "worker") > 0 or "partition_too_large" in cluster.list_alarm_codes()
        wait_until(lambda: has_ended() or cluster.send_request("worker-0", "/v1/records", body, timeout=30)[0] == 200, 120)
        if not wait_until(lambda: has_ended() or cluster.read_audit_totals().get("billed") == end, 120) or has_ended():
            break
    exhaustion_count = count_heap_exhaustions(cluster, "worker")
    return report_result("heap_exhaustion_count=0", f"heap_exhaustion_count={exhaustion_count} stopped={list_stopped_nodes(cluster)} sent_count={end}", exhaustion_count == 0)


run_isolated(run_case)
