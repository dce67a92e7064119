"""One message has 50 records that the source cannot bill, here a JSON array. Its single reject keeps only the first 1,365 characters, and the offset is committed.
Once Kafka has deleted the message, most of that usage exists nowhere. With the argument `no_ids`, the message is JSON Lines without ids, under `--missing-ids=offset`.

--control sends the records with ids as JSON Lines."""
import sys

from connectors_support import KafkaCluster, format_message, run_parallel, run_source
from harness import Cluster, IS_CONTROL, report_result, resolve_kafka_class_path, run_isolated

SUBSCRIBER_IDS = [str(262010000000100 + index) for index in range(50)]


def run_case(work_directory):
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    has_ids = IS_CONTROL or "no_ids" not in sys.argv
    lines = [format_message(*((index, 1, 1) if has_ids else (None, None, None)), subscriber_id=subscriber_id) for index, subscriber_id in enumerate(SUBSCRIBER_IDS)]
    kafka.produce_messages("usage", [f"[{','.join(lines)}]" if has_ids and not IS_CONTROL else "\n".join(lines)])
    source = run_source(cluster, kafka, *(() if has_ids else ("--missing-ids=offset",)))
    if kafka.get_committed_offset("usage") < 1:
        return report_result("the offset is not committed, or the cluster has every record", "the offset is not committed", True)
    cluster.require_outcomes(1)
    retained_text = str(cluster.read_rows("/v1/totals")) + cluster.run_tally("ledger", "rejects", check=True, quiet=True).stdout
    retained_count = sum(subscriber_id in retained_text for subscriber_id in SUBSCRIBER_IDS)
    return report_result("50 subscribers in the totals or the rejects", f"{retained_count}, with the offset committed and exit_code={source.process.returncode}", retained_count == 50)


resolve_kafka_class_path()
run_isolated(run_case)
