"""The state grows to three times the workers' heaps. A worker is then lost, and every key is updated.

--control sends a hundredth of the keys."""
import subprocess

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, log_step, report_result, require_condition, run_isolated

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
HEAP_MEBIBYTES, WINDOW_COUNT, REQUEST_RECORD_COUNT = 128, 60, 2_200
SUBSCRIBER_COUNT = 2_200 if IS_CONTROL else 231_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "ConfigurableWindowJob", window_count=str(WINDOW_COUNT), aggregate_count="8")
    for role, heap_mebibytes in (("worker", HEAP_MEBIBYTES), ("ledger", 1500)):
        configuration += f'jvm_options.{role} = ["-Xms64m", "-Xmx{heap_mebibytes}m", "-XX:ActiveProcessorCount=2"]\n'
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=192, configuration=configuration)
    cluster.start_cluster()
    for round_index in range(2):
        for start in range(0, SUBSCRIBER_COUNT, REQUEST_RECORD_COUNT):
            subscribers = range(start, start + REQUEST_RECORD_COUNT)
            cluster.post_records(HEADER + "".join(f"1,{round_index + 1},{key},{key},{START_MILLIS},100\n" for key in subscribers), names=["worker-0", "worker-1"])
        cluster.require_outcomes((round_index + 1) * SUBSCRIBER_COUNT, timeout=300)
        state_bytes = cluster.read_metric("coordinator-0", "state_bytes")
        log_step(f"state_bytes={state_bytes} alarms={cluster.list_alarm_codes()}")
        if round_index == 0:
            cluster.kill_nodes("worker-2")
    require_condition(IS_CONTROL or state_bytes >= 9 * (HEAP_MEBIBYTES << 20), f"state_bytes={state_bytes} is below three times the heaps")
    # All rows have equal aggregates, so this prints one line: the row count and the last aggregate.
    export = subprocess.Popen(cluster.create_command("ledger", "export", "--format", "csv"), stdout=subprocess.PIPE)
    awk_program = "NR > 1 { counts[$NF + 0]++ } END { for (value in counts) print counts[value], value }"
    summary = subprocess.run(["awk", "-F,", awk_program], stdin=export.stdout, capture_output=True, text=True).stdout.strip()
    expected = f"{SUBSCRIBER_COUNT * WINDOW_COUNT} 200"
    return report_result(expected, summary, summary == expected)


run_isolated(run_case)
