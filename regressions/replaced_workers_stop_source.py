"""Both workers are replaced with `add-worker` and `remove-worker` while a source runs. It follows them, and keeps billing. Kafka is then unreachable for 20 s, so the source
starts a new session, whose client has only the addresses that `cluster.conf` had at the source's start. It never bills again, does not exit, and keeps its partitions.

--control removes only one of the first workers."""
import signal
import time

from connectors_support import KafkaCluster, count_billed_records, format_message, run_parallel, start_source
from harness import Cluster, IS_CONTROL, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until


def run_case(work_directory):
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1, configuration="settings.checkpoint_interval_millis = 2000\n")
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    source = start_source(cluster, kafka)

    def bill_messages(end_sequence):
        kafka.produce_messages("usage", map(format_message, range(end_sequence - 100, end_sequence)))
        return wait_until(lambda: count_billed_records(cluster) == end_sequence, 45)
    require_condition(bill_messages(100), "the first records were not billed")
    for name in ("worker-2", "worker-3"):
        cluster.assign_address(name)
        cluster.write_configuration()
        cluster.start_nodes(name)
        cluster.run_tally("cluster", "add-worker", name, check=True)
    for name in ("worker-0",) if IS_CONTROL else ("worker-0", "worker-1"):
        cluster.run_tally("cluster", "remove-worker", name, check=True)
    require_condition(bill_messages(200), "the source did not follow the workers")
    kafka.processes[1].send_signal(signal.SIGSTOP)
    time.sleep(20)
    kafka.processes[1].send_signal(signal.SIGCONT)
    bill_messages(300)
    source.print_log(4)
    log_step(f"alarms={cluster.list_alarm_codes()}")
    billed_count, exit_code = count_billed_records(cluster), source.process.poll()
    return report_result("billed=300, or an exit", f"billed={billed_count} exit_code={exit_code}", billed_count == 300 or (exit_code is not None and not IS_CONTROL))


resolve_kafka_class_path()
run_isolated(run_case)
