"""A job has windows of 10 s. The broker loses the end of its log in a power loss, and the source is down. Producers write 10 new messages, which end below the group's offset.
When the source returns, it reports the backlog as delivered because the commit is past the log's end, before its consumer has noticed the truncation.
The watermark, which another site advances, passes the 10 unread messages, and they are rejected as `late`.

--control kills the broker without truncating its log."""
import json
import os
import threading
import time

from connectors_support import KafkaCluster, run_parallel, start_source
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until

# Kafka's default, which the support module lowers.
BROKER_PROPERTIES = "group.initial.rebalance.delay.ms=3000"


def format_records(site_id, sequences):
    return [json.dumps({"site_id": site_id, "stream_id": 1, "sequence": sequence, "subscriber": site_id, "event_time": int(time.time() * 1000), "bytes": 1}) for sequence in sequences]


def send_other_site(cluster):
    for sequence in range(10_000):
        cluster.post_records(f"site_id,stream_id,sequence,subscriber,event_time,bytes\n2,1,{sequence},2,{int(time.time() * 1000)},1\n")
        time.sleep(0.2)


def run_case(work_directory):
    kafka = KafkaCluster(work_directory, properties=BROKER_PROPERTIES)
    # The idle timeout is lowered from a minute to shorten the script.
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "IntervalUsageJob", watermark_idle_timeout="PT10S"))
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    source = start_source(cluster, kafka)
    segment_path = f"{kafka.get_data_directory(1)}/usage-0/{0:020}.log"
    kafka.produce_messages("usage", format_records(1, range(100)))
    synced_byte_count = os.path.getsize(segment_path)
    kafka.produce_messages("usage", format_records(1, range(100, 200)))
    require_condition(wait_until(lambda: kafka.get_committed_offset("usage") == 200, 60), "the first records were not committed")
    threading.Thread(target=send_other_site, args=(cluster,), daemon=True).start()
    source.stop_process()
    kafka.stop_node(1)
    if not IS_CONTROL:
        os.truncate(segment_path, synced_byte_count)
    kafka.start_node(1)
    kafka.wait_for_answer("200" if IS_CONTROL else "100", "get_end_offset", "usage", 0)
    end_offset = kafka.produce_messages("usage", format_records(1, range(200, 210))) + 1
    time.sleep(30)
    source = start_source(cluster, kafka)
    is_committed = wait_until(lambda: kafka.get_committed_offset("usage") == end_offset, 60)
    source.print_log(30)
    require_condition(is_committed, "the new records were not committed")
    expected = (210, {})
    actual = (sum(row["record_count"] for row in cluster.read_rows("/v1/totals") if row["subscriber"] == 1), cluster.count_reject_reasons())
    return report_result(expected, actual, actual == expected)


resolve_kafka_class_path()
run_isolated(run_case)
