"""One record of a stream's ordered backlog is misdated to the present. As docs/time.md defines, the records of the following
requests are rejected as late.

--control dates it correctly."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_late_records, run_isolated

RECORD_COUNT, REQUEST_RECORD_COUNT, MISDATED_SEQUENCE = 80, 20, 10


def format_record(sequence):
    event_time = START_MILLIS if sequence == MISDATED_SEQUENCE and not IS_CONTROL else START_MILLIS - 600_000 + 1_000 * sequence
    return f"1,1,{sequence},7,{event_time},100\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "IntervalUsageJob"))
    cluster.start_cluster()
    for start in range(0, RECORD_COUNT, REQUEST_RECORD_COUNT):
        cluster.post_records("site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(map(format_record, range(start, start + REQUEST_RECORD_COUNT))))
        cluster.require_outcomes(start + REQUEST_RECORD_COUNT)
        time.sleep(1)
    return report_late_records(cluster, RECORD_COUNT, 0 if IS_CONTROL else RECORD_COUNT - REQUEST_RECORD_COUNT)


run_isolated(run_case)
