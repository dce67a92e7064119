"""In a job with a filter, the open windows of a file in random order do not fit the workers' memory. send refuses it before any row.

--control sorts the file by event time, and all of it is billed."""
from harness import IS_CONTROL, START_MILLIS, Cluster, format_job_configuration, report_result, run_isolated, write_file

ROW_COUNT, SPAN_MILLIS, SUBSCRIBER_COUNT = 8_000_000, 3_000_000, 100_003


def format_record(sequence):
    offset_millis = sequence * SPAN_MILLIS // ROW_COUNT if IS_CONTROL else sequence * 611_953 % SPAN_MILLIS
    return f"1,1,{sequence},{sequence % SUBSCRIBER_COUNT},{START_MILLIS - SPAN_MILLIS + offset_millis},100\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=24, configuration=format_job_configuration(work_directory, "IntervalUsageJob", min_bytes="1"))
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    write_file(path, "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(map(format_record, range(ROW_COUNT))))
    result = cluster.run_tally("send", path, timeout=600)
    is_refused = result.returncode != 0 and "out of time order" in result.stderr
    cluster.post_records(f"site_id,stream_id,sequence,subscriber,event_time,bytes\n1,2,0,7,{START_MILLIS},100\n")
    expected = (not IS_CONTROL, ROW_COUNT + 1 if IS_CONTROL else 1, 0)
    cluster.wait_for_outcomes(expected[1])
    totals = cluster.read_audit_totals()
    actual = (is_refused, totals["billed"], totals["rejected"])
    return report_result(f"is_refused, billed, rejected={expected}", f"{actual} alarms={cluster.list_alarm_codes()}", actual == expected)


run_isolated(run_case)
