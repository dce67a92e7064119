"""A job with 60 windows per row receives 48 million new keys. Its flatMap yields 20 rows per record, and no heap may be exhausted.

--control has no flatMap, and sends the same rows as separate records."""
import glob
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, read_file, report_result, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"


def format_usage(first_sequence, end_sequence):
    return HEADER + "".join(f"1,1,{sequence},{sequence},{START_MILLIS},100\n" for sequence in range(first_sequence, end_sequence))


def has_exhausted_heap(cluster):
    return "job_error" in cluster.list_alarm_codes() or any("OutOfMemoryError" in read_file(path) for path in glob.glob(f"{cluster.directory}/logs/worker*"))


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "ConfigurableWindowJob", window_count="60", row_count="1" if IS_CONTROL else "20")
    for role, heap_mebibytes in (("worker", 256), ("ledger", 1500)):
        configuration += f'jvm_options.{role} = ["-Xms64m", "-Xmx{heap_mebibytes}m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n'
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=24, configuration=configuration)
    cluster.start_cluster()
    for sequence in range(0, 50, 10):
        cluster.post_records(format_usage(sequence, sequence + 10))
        cluster.require_outcomes(sequence + 10)
    acknowledged_count = 50
    for sequence in range(50, 800_000 if IS_CONTROL else 40_000, 200):
        body = format_usage(sequence, sequence + 200)
        if not wait_until(lambda: cluster.send_request("worker-0", "/v1/records", body)[0] == 200, 3):
            break
        acknowledged_count = sequence + 200
    observation_deadline = time.monotonic() + 45
    wait_until(lambda: has_exhausted_heap(cluster) or cluster.read_audit_totals().get("billed", 0) >= acknowledged_count, 400)
    # A checkpoint after the last batch can exhaust a heap too.
    wait_until(lambda: has_exhausted_heap(cluster), observation_deadline - time.monotonic())
    is_exhausted, billed_count = has_exhausted_heap(cluster), cluster.read_audit_totals().get("billed", 0)
    return report_result(f"heap_exhausted=False billed={acknowledged_count}", f"heap_exhausted={is_exhausted} billed={billed_count} alarms={cluster.list_alarm_codes()}",
                         not is_exhausted and billed_count >= acknowledged_count)


run_isolated(run_case)
