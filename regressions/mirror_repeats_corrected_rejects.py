"""A topic has records with ids, and 10 without, which `--missing-ids=reject` rejects. The operator exports the rejects, fills in their values and sends them.
The source is then started on a mirror, as docs/kafka.md advises for records with their own ids. It rejects the same 10 messages again, under the mirror's topic id.
They are ordinary open rejects with new correction ids, so the same routine bills them a second time.

--control reads the original again with a new group instead."""
import json
import re

from connectors_support import KafkaCluster, count_billed_records, format_anonymous_message, format_message, run_parallel, run_source
from harness import Cluster, IS_CONTROL, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until, write_file


def correct_rejects(cluster, path):
    """Fills each exported reject with the values that its reason quotes, and sends the file."""
    require_condition(wait_until(lambda: cluster.run_tally("audit", "reconcile", quiet=True).returncode == 0, 30), "the audit is not balanced")
    rows = [json.loads(line) for line in cluster.run_tally("ledger", "rejects", "--format", "jsonl", check=True, quiet=True).stdout.splitlines()]
    log_step(f"open_reject_count={len(rows)}", *(row["reason"][:130] for row in rows[:1]))
    if rows:
        write_file(path, "".join(json.dumps(row | json.loads(re.search("value=(.*)", row["reason"]).group(1))) + "\n" for row in rows))
        cluster.run_tally("send", path)


def run_case(work_directory):
    original, mirror = KafkaCluster(work_directory), KafkaCluster(work_directory, name="mirror", first_port=9190)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(original.start_cluster, mirror.start_cluster, cluster.start_cluster)
    for kafka in (original, mirror):
        kafka.create_topic("usage")
        kafka.produce_messages("usage", [*map(format_message, range(100)), *map(format_anonymous_message, range(10))])
    run_source(cluster, original, "--missing-ids=reject")
    correct_rejects(cluster, f"{work_directory}/first.jsonl")
    require_condition(wait_until(lambda: count_billed_records(cluster) == 110, 30), "the corrections were not billed")
    run_source(cluster, original if IS_CONTROL else mirror, "--missing-ids=reject", group="second" if IS_CONTROL else "billing")
    correct_rejects(cluster, f"{work_directory}/second.jsonl")
    wait_until(lambda: count_billed_records(cluster) > 110, 5)
    billed_count = count_billed_records(cluster)
    return report_result("billed=110", f"billed={billed_count}", billed_count == 110)


resolve_kafka_class_path()
run_isolated(run_case)
