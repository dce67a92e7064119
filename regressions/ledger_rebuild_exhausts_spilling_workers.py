"""Workers whose state spills run out of heap when they bootstrap a ledger node that has lost its disk.

The state takes about 1.2 times the workers' heaps, in partitions of 2 MB. The only ledger node is started on an empty directory.
The script restarts every worker that exits, as a supervisor would.
--control restarts the ledger node on its own directory."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, read_file, report_result, require_condition, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,subscriber\n"
KEY_COUNT, STATE_BYTES, REQUEST_RECORD_COUNT, RECOVERY_TIMEOUT = 40_000, 12_000, 2_500, 70


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "LargeStateJob", state_bytes=str(STATE_BYTES)) + "batch_interval = 200ms\nsettings.checkpoint_interval_millis = 10000\n"
    for role, heap_mebibytes in (("worker", 128), ("ledger", 1500)):
        configuration += f'jvm_options.{role} = ["-Xms64m", "-Xmx{heap_mebibytes}m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n'
    cluster = Cluster(work_directory, partition_count=240, configuration=configuration)
    cluster.start_cluster()

    def count_exits():
        return sum(read_file(f"{cluster.directory}/logs/{name}.log").count("stops: java.lang.OutOfMemoryError") for name in cluster.get_names("worker"))

    for start in range(0, KEY_COUNT, REQUEST_RECORD_COUNT):
        cluster.post_records(HEADER + "".join(f"1,1,{key},{key}\n" for key in range(start, start + REQUEST_RECORD_COUNT)))
        cluster.require_outcomes(start + REQUEST_RECORD_COUNT)
    time.sleep(20)
    require_condition(cluster.wait_for_replication() and not count_exits(), "the cluster is not healthy before the fault")
    log_step(f"alarms={cluster.list_alarm_codes()}")
    cluster.kill_nodes("ledger-0")
    if not IS_CONTROL:
        cluster.delete_data("ledger-0")
    cluster.start_nodes("ledger-0")

    def is_recovered():
        cluster.start_nodes(*(name for name in cluster.get_names("worker") if cluster.send_request(name, "/health")[0] == 0))
        return cluster.read_audit_totals().get("billed") == KEY_COUNT

    is_readable = wait_until(is_recovered, RECOVERY_TIMEOUT, 1)
    log_step(f"alarms={cluster.list_alarm_codes()}")
    actual = f"{count_exits()} exits with OutOfMemoryError; the ledger is {'readable' if is_readable else f'unreadable after {RECOVERY_TIMEOUT} s'}"
    return report_result("0 exits with OutOfMemoryError; the ledger is readable", actual, is_readable and not count_exits())


run_isolated(run_case)
