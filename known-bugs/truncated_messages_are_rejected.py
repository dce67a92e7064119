"""A source has fetched 100 records without ids and is paused before a worker gets them. The broker loses those messages in a power loss, and
stores 100 new ones at their offsets, which a second source bills. The first source then sends its records, and they are rejected as `offset_not_admitted` instead of billed.

--control kills the broker without truncating its log."""
import os
import signal
import time

from connectors_support import KafkaCluster, block_traffic, count_billed_records, format_anonymous_message, restore_traffic, run_parallel, run_source, start_source
from harness import Cluster, IS_CONTROL, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until


def run_case(work_directory):
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    kafka.produce_messages("usage", map(format_anonymous_message, range(100)))
    paused_source = start_source(cluster, kafka, "--missing-ids=offset")
    require_condition(wait_until(lambda: kafka.get_committed_offset("usage") == 100, 60), "the first records were not committed")
    segment_path = f"{kafka.get_data_directory(1)}/usage-0/{0:020}.log"
    synced_byte_count = os.path.getsize(segment_path)
    block_traffic("sites", "tcp dport 7402")
    kafka.produce_messages("usage", map(format_anonymous_message, range(100, 200)))
    time.sleep(4)
    paused_source.process.send_signal(signal.SIGSTOP)
    # The restart closes the connection on which the kernel would deliver the frames.
    cluster.kill_nodes(*cluster.get_names("worker"))
    kafka.stop_node(1)
    restore_traffic("sites")
    if not IS_CONTROL:
        os.truncate(segment_path, synced_byte_count)
    kafka.start_node(1)
    cluster.start_cluster()
    kafka.wait_for_answer("200" if IS_CONTROL else "100", "get_end_offset", "usage", 0)
    kafka.produce_messages("usage", map(format_anonymous_message, range(200, 300)))
    run_source(cluster, kafka, "--missing-ids=offset")
    paused_source.process.send_signal(signal.SIGCONT)
    require_condition(cluster.wait_for_outcomes(300, 30), "the paused source did not send its records")
    billed_count = count_billed_records(cluster)
    return report_result("billed=300", f"billed={billed_count} rejects={cluster.count_reject_reasons()}", billed_count == 300)


resolve_kafka_class_path()
run_isolated(run_case)
