"""A delivery has run once and is stopped. Its events then stay in the audit trail without a bound, and input is not deferred, until the disks of the ledger node and the coordinator are full.

Each of the two has a file system of 64 MiB, and `ledger_audit_bytes` is 2 MB. Two test settings scale down the units in which the trail is deleted.
--control removes the delivery."""
import os
import shutil
import subprocess
import time

from connectors_support import KafkaCluster, count_billed_records, run_parallel, start_delivery
from harness import Cluster, IS_CONTROL, create_records, format_job_configuration, format_records, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until

SETTINGS = """batch_interval = 200ms
cluster_id = "for-tests-known"
settings { ledger_audit_bytes = 2000000, ledger_history_bytes = 2000000, checkpoint_interval_millis = 1000, ledger_file_bytes = 1000000, ledger_audit_checkpoint_batches = 4 }
"""
NODE_NAMES = ("coordinator-0", "ledger-0")
RECORD_COUNT, REQUEST_RECORD_COUNT = 90_000, 1000


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "ManyEventsJob") + SETTINGS)
    for name in NODE_NAMES:
        os.makedirs(f"{cluster.directory}/data/{name}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", f"{cluster.directory}/data/{name}"], check=True)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("alerts")
    require_condition(start_delivery(cluster, kafka, "--until-caught-up").wait_for_exit(60) == 0, "the first delivery failed")
    kafka.stop_node(1)
    if IS_CONTROL:
        cluster.run_tally("deliver", "--remove", "alerts/alerts", check=True)
    for end_sequence in range(REQUEST_RECORD_COUNT, RECORD_COUNT + 1, REQUEST_RECORD_COUNT):
        status = cluster.send_request("worker-0", "/v1/records", format_records(create_records(end_sequence - REQUEST_RECORD_COUNT, end_sequence)), timeout=20)[0]
        is_billed = status == 200 and wait_until(lambda: count_billed_records(cluster) == end_sequence, 20, interval=0.1)
        if not is_billed or end_sequence % 20_000 == 0:
            log_step(f"end_sequence={end_sequence} status={status} alarms={cluster.list_alarm_codes()}",
                     *(f"{name}: used_bytes={shutil.disk_usage(f'{cluster.directory}/data/{name}').used}" for name in NODE_NAMES))
        if not is_billed:
            break
        # The batches of the last seconds are never deleted, so a faster load would fill the disk in the control too.
        time.sleep(0.3)
    time.sleep(3)
    expected = {"has_leader": True, "read_status": 200}
    actual = {"has_leader": bool(cluster.get_leader_status()), "read_status": cluster.send_request("ledger-0", "/v1/totals")[0]}
    return report_result(expected, actual, actual == expected)


resolve_kafka_class_path()
run_isolated(run_case)
