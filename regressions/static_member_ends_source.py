"""With `group.protocol=consumer` and `group.instance.id`, a pause of the broker ends the running source with exit code 1.

The source starts a new session after 15 s without an answer, and the broker still has the previous session as the holder of the instance id.
--control omits group.instance.id."""
import signal
import time

from connectors_support import KafkaCluster, count_billed_records, format_message, run_parallel, start_source
from harness import Cluster, IS_CONTROL, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until, write_file


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    write_file(f"{work_directory}/kafka.properties", "group.protocol=consumer\n" + ("" if IS_CONTROL else "group.instance.id=gateway\n"))
    source = start_source(cluster, kafka, "--kafka-config", f"{work_directory}/kafka.properties")
    kafka.produce_messages("usage", map(format_message, range(100)))
    require_condition(wait_until(lambda: kafka.get_committed_offset("usage") == 100, 60), "the source committed no offset")
    kafka.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(28)
    kafka.processes[1].send_signal(signal.SIGCONT)
    kafka.produce_messages("usage", map(format_message, range(100, 200)))
    wait_until(lambda: count_billed_records(cluster) == 200 or source.process.poll() is not None, 90)
    source.print_log(4)
    actual = (count_billed_records(cluster), source.process.poll())
    return report_result("billed=200 exit_code=None", "billed={} exit_code={}".format(*actual), actual == (200, None))


resolve_kafka_class_path()
run_isolated(run_case)
