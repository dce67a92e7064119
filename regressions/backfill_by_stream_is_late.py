"""A backfill of two streams is posted one stream after the other. As docs/time.md defines, exactly the records of the second
whose windows the first has closed are rejected as late.

--control first posts the first record of each stream."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_late_records, run_isolated

STREAM_IDS, STREAM_RECORD_COUNT = (1, 2), 60
FIRST_MILLIS, WINDOW_MILLIS, LATENESS_MILLIS = START_MILLIS - 600_000, 10_000, 10_000


def format_usage(stream_ids, sequences):
    return "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(
        f"1,{stream_id},{sequence},7,{FIRST_MILLIS + 1_000 * sequence},100\n" for stream_id in stream_ids for sequence in sequences)


def is_closed(sequence):
    window_start_millis = (FIRST_MILLIS + 1_000 * sequence) // WINDOW_MILLIS * WINDOW_MILLIS
    return window_start_millis + WINDOW_MILLIS + LATENESS_MILLIS <= FIRST_MILLIS + 1_000 * (STREAM_RECORD_COUNT - 1)


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "IntervalUsageJob"))
    cluster.start_cluster()
    if IS_CONTROL:
        cluster.post_records(format_usage(STREAM_IDS, [0]))
    for stream_count, stream_id in enumerate(STREAM_IDS, 1):
        cluster.post_records(format_usage([stream_id], range(1 if IS_CONTROL else 0, STREAM_RECORD_COUNT)))
        cluster.require_outcomes(stream_count * STREAM_RECORD_COUNT)
        time.sleep(2)
    late_count = 0 if IS_CONTROL else sum(is_closed(sequence) for sequence in range(STREAM_RECORD_COUNT))
    return report_late_records(cluster, len(STREAM_IDS) * STREAM_RECORD_COUNT, late_count)


run_isolated(run_case)
