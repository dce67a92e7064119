"""A windowed job with three partitions stops for good under partition_too_large while it drains the backlog of a ledger outage.

The unplanned input holds the watermark, so no window closes and the state never shrinks. --control leaves out the old records."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, read_file, report_result, run_isolated, write_file

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
SUBSCRIBER_COUNT, WINDOW_COUNT, OLD_WINDOW_INDEX = 50_000, 130, 45


def format_record(window_index, subscriber):
    is_old = not IS_CONTROL and window_index > OLD_WINDOW_INDEX and subscriber % 1000 == 0
    event_time = START_MILLIS - (WINDOW_COUNT - (OLD_WINDOW_INDEX if is_old else window_index)) * 10_000
    return f"1,1,{window_index * SUBSCRIBER_COUNT + subscriber},{subscriber},{event_time},100\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, partition_count=3, configuration=format_job_configuration(work_directory, "IntervalUsageJob"))
    path = f"{cluster.directory}/cluster.conf"
    for role, heap_size in (("worker", "176m"), ("ledger", "1g")):
        write_file(path, read_file(path).replace(f'{role} = ["-Xms64m", "-Xmx400m"', f'{role} = ["-Xms64m", "-Xmx{heap_size}"'))
    cluster.start_cluster()
    for window_index in range(WINDOW_COUNT):
        cluster.post_records(HEADER + "".join(format_record(window_index, subscriber) for subscriber in range(SUBSCRIBER_COUNT)))
        if window_index == 0:
            cluster.require_outcomes(SUBSCRIBER_COUNT)
            cluster.kill_nodes("ledger-0")
    cluster.start_nodes("ledger-0")
    record_count = SUBSCRIBER_COUNT * WINDOW_COUNT
    billed_count, progress_time = 0, time.monotonic()
    while billed_count < record_count and time.monotonic() - progress_time < 45:
        time.sleep(1)
        if (count := cluster.read_audit_totals().get("billed", 0)) > billed_count:
            billed_count, progress_time = count, time.monotonic()
    return report_result(f"billed={record_count}", f"billed={billed_count} alarms={cluster.list_alarm_codes()}", billed_count == record_count)


run_isolated(run_case)
