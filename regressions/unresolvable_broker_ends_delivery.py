"""`tally deliver --bootstrap-server kafka:9091` runs, and the broker stops. Its host name does not resolve while it is stopped, as with a container.
The command creates a new producer for each retry. That fails with a ConfigException, which the command takes for permanent, so it exits in place of waiting.

A hosts file (-Djdk.net.hosts.file) stands for DNS. The producer's shorter timeout only makes the first retry come sooner.
--control stops the broker too, but its name keeps resolving."""
import time

from assumptions_support import KafkaCluster, start_delivery
from harness import (Cluster, IS_CONTROL, create_records, format_job_configuration, format_records, log_step,
                     read_file, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until, write_file)

HOSTS = "127.0.0.1 localhost\n127.0.0.1 kafka\n"
# The JVM caches a resolved name for 30 s.
OUTAGE_SECONDS = 55


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    kafka.start_cluster("alerts")
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "RecordEventJob"))
    cluster.start_cluster()
    hosts_path, log_path, properties_path = f"{work_directory}/hosts", f"{work_directory}/deliver.log", f"{work_directory}/client.properties"
    write_file(hosts_path, HOSTS)
    write_file(properties_path, "max.block.ms=35000\n")
    delivery = start_delivery(cluster, log_path, "--bootstrap-server", "kafka:9091", "--kafka-config", properties_path, java_options=f"-Djdk.net.hosts.file={hosts_path}")
    cluster.post_records(format_records(create_records(0, 100)))
    require_condition(wait_until(lambda: len(kafka.read_messages("alerts")) == 100, 60), f"the first events were not delivered: {read_file(log_path)}")

    kafka.kill_broker(1)
    if not IS_CONTROL:
        write_file(hosts_path, "127.0.0.1 localhost\n")
    cluster.post_records(format_records(create_records(100, 200)))
    time.sleep(OUTAGE_SECONDS)
    write_file(hosts_path, HOSTS)
    kafka.start_broker(1)
    wait_until(lambda: len(kafka.read_messages("alerts")) >= 200 or delivery.poll() is not None, 70)
    log_step("the delivery's last line:", read_file(log_path).splitlines()[-1])
    actual = f"event_count={len(kafka.read_messages('alerts'))} exit_code={delivery.poll()}"
    return report_result("event_count=200 exit_code=None", actual, actual == "event_count=200 exit_code=None")


resolve_kafka_class_path()
run_isolated(run_case)
