"""A backfill of two streams is posted one stream after the other. Most records of the second are rejected as late.

--control first posts the first record of each stream."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, run_isolated

STREAM_IDS, STREAM_RECORD_COUNT = (1, 2), 60


def format_usage(stream_ids, sequences):
    return "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(
        f"1,{stream_id},{sequence},7,{START_MILLIS - 600_000 + 1_000 * sequence},100\n" for stream_id in stream_ids for sequence in sequences)


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "IntervalUsageJob"))
    cluster.start_cluster()
    if IS_CONTROL:
        cluster.post_records(format_usage(STREAM_IDS, [0]))
    for stream_count, stream_id in enumerate(STREAM_IDS, 1):
        cluster.post_records(format_usage([stream_id], range(1 if IS_CONTROL else 0, STREAM_RECORD_COUNT)))
        cluster.require_outcomes(stream_count * STREAM_RECORD_COUNT)
        time.sleep(2)
    reasons = cluster.count_reject_reasons()
    return report_result("rejects={}", f"rejects={reasons}", not reasons)


run_isolated(run_case)
