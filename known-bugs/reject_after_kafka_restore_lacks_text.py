"""Kafka is restored from a snapshot, so a new undecodable message gets the position of an earlier one. Its reject lacks the message's text.

--control does not restore the snapshot."""
import json
import shutil
import signal

from connectors_support import KafkaCluster, format_message, run_parallel, run_source
from harness import Cluster, IS_CONTROL, report_result, resolve_kafka_class_path, run_isolated

MESSAGES = ("undecodable-first", "undecodable-second")


def run_case(work_directory: str) -> bool:
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    kafka.produce_messages("usage", map(format_message, range(10)))
    data_directory, snapshot_directory = kafka.get_data_directory(1), f"{work_directory}/snapshot"
    for index, message in enumerate(MESSAGES):
        kafka.stop_node(1, signal.SIGTERM)
        if index == 0:
            shutil.copytree(data_directory, snapshot_directory)
        elif not IS_CONTROL:
            shutil.rmtree(data_directory)
            shutil.copytree(snapshot_directory, data_directory)
        kafka.start_node(1)
        kafka.wait_for_answer(str(10 + index if IS_CONTROL else 10), "get_end_offset", "usage", 0)
        kafka.produce_messages("usage", [message])
        run_source(cluster, kafka)
    cluster.require_outcomes(12)
    rejects = json.dumps(cluster.read_rows("/v1/rejects"))
    stored_messages = tuple(message for message in MESSAGES if message in rejects)
    return report_result(MESSAGES, stored_messages, stored_messages == MESSAGES)


resolve_kafka_class_path()
run_isolated(run_case)
