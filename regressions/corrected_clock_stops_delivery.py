"""The clock of the machine with the broker and `tally deliver` is a day ahead for a while, and is then corrected. Each transaction's timestamp exceeds that of the stored cursor,
so it stays a day ahead. By default Kafka 4 refuses a timestamp that is over an hour ahead, so no event is delivered until the clock has caught up. `--reset-after-batch` fails the same way.

libfaketime changes only the clock of those two processes. --control sets it ten minutes ahead."""
import glob
import os
import signal
from unittest import mock

from connectors_support import KafkaCluster, start_delivery
from harness import Cluster, IS_CONTROL, create_records, format_job_configuration, format_records, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "RecordEventJob"))
    cluster.start_cluster()
    kafka.start_cluster()
    kafka.create_topic("alerts")
    kafka.stop_node(1, signal.SIGTERM)
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    with mock.patch.dict(os.environ, LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME="+10m" if IS_CONTROL else "+1d", DONT_FAKE_MONOTONIC="1",
                         FAKETIME_FORCE_MONOTONIC_FIX="0"):
        kafka.start_node(1)
        require_condition(start_delivery(cluster, kafka, "--until-caught-up").wait_for_exit(90) == 0, "the first delivery failed")
    kafka.stop_node(1, signal.SIGTERM)
    kafka.start_node(1)
    require_condition(wait_until(lambda: kafka.try_command("get_end_offset", "alerts", 0)[0], 90), "the broker did not return")
    cluster.post_records(format_records(create_records(100, 200)))
    delivery = start_delivery(cluster, kafka)
    wait_until(lambda: len(kafka.read_keys("alerts")) == 200, 40, interval=2)
    delivery.print_log(1)
    event_count = len(kafka.read_keys("alerts"))
    delivery.stop_process()
    if event_count < 200:
        log_step(f"--reset-after-batch: exit_code={start_delivery(cluster, kafka, '--reset-after-batch', '1').wait_for_exit(20)} after 20 s, alarms={cluster.list_alarm_codes()}")
    return report_result("event_count=200", f"event_count={event_count}", event_count == 200)


resolve_kafka_class_path()
run_isolated(run_case)
