"""An outage's backlog causes state_memory_full, and three workers are added. No heap may be exhausted.

--control adds no worker."""
import glob
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, read_file, report_result, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
KEY_COUNT, RECORD_COUNT, REQUEST_RECORD_COUNT = 7_000_000, 11_000_000, 20_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "ConfigurableWindowJob", window_count="0", aggregate_count="8")
    for role, heap_mebibytes in (("worker", 220), ("ledger", 1500)):
        configuration += f'jvm_options.{role} = ["-Xms64m", "-Xmx{heap_mebibytes}m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n'
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=24, configuration=configuration)
    cluster.start_cluster()
    for first_sequence in range(0, RECORD_COUNT, REQUEST_RECORD_COUNT):
        sequences = range(first_sequence, first_sequence + REQUEST_RECORD_COUNT)
        cluster.post_records(HEADER + "".join(f"1,1,{sequence},{sequence % KEY_COUNT},{START_MILLIS},100\n" for sequence in sequences))
        if first_sequence == 0:
            cluster.require_outcomes(REQUEST_RECORD_COUNT)
            cluster.kill_nodes("coordinator-0")
    cluster.start_nodes("coordinator-0")
    wait_until(lambda: "state_memory_full" in cluster.list_alarm_codes(), 60)
    for name in () if IS_CONTROL else ("worker-3", "worker-4", "worker-5"):
        time.sleep(10)
        cluster.assign_address(name)
        cluster.write_configuration()
        cluster.run_tally("cluster", "start", "--node", name, timeout=10)
        cluster.run_tally("cluster", "add-worker", name, timeout=30)
    is_exhausted = wait_until(lambda: any("OutOfMemoryError" in read_file(path) for path in glob.glob(f"{cluster.directory}/logs/worker*")), 45)
    return report_result("no exhausted heap", f"heap_exhausted={is_exhausted} alarms={cluster.list_alarm_codes()}", not is_exhausted)


run_isolated(run_case)
