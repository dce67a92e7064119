"""A Kafka message is rejected, and its site's resend is billed. `send` must then refuse the message's correction, because the id in its reason has arrived.
If no leader answers while `send` reads the file, it must fail instead of omitting that check.

The only coordinator is killed for the first of three sends, and returns during the second. --control leaves it running."""
import json
import time

from connectors_support import KafkaCluster, format_message, run_parallel, run_source
from credits_support import finish_tally, start_tally, sum_totals
from harness import Cluster, IS_CONTROL, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, write_file

OUTAGE_SECONDS = 20


def run_case(work_directory):
    kafka, cluster = KafkaCluster(work_directory), Cluster(work_directory, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    message = format_message(0, uplink_bytes=5000)
    kafka.produce_messages("usage", [json.dumps(message), message])
    run_source(cluster, kafka)
    cluster.require_outcomes(2)
    site_id = str(cluster.read_rows("/v1/rejects")[0]["site_id"])
    export = cluster.run_tally("ledger", "rejects", "--format", "jsonl", "--bill-anyway", "--site", site_id, "--reason", "source_error", check=True, quiet=True)
    rejects = [json.loads(line) for line in export.stdout.splitlines()]
    require_condition(len(rejects) == 1 and sum_totals(cluster) == 5000, f"rejects={rejects}")
    log_step(rejects[0]["reason"])
    path, record = f"{work_directory}/corrections.jsonl", json.loads(message)
    write_file(path, json.dumps(rejects[0] | {name: record[name] for name in ("subscriber_id", "event_time", "uplink_bytes", "downlink_bytes")}) + "\n")
    if not IS_CONTROL:
        cluster.kill_nodes("coordinator-0")
    outage_code = cluster.run_tally("send", path, "--timeout=10s", "--publication-timeout=1s").returncode
    sender = start_tally(cluster, "send", path, "--publication-timeout=90s")
    if not IS_CONTROL:
        time.sleep(OUTAGE_SECONDS)
        cluster.start_nodes("coordinator-0")
    recovery_code = finish_tally(sender)
    exit_code = cluster.run_tally("send", path).returncode
    cluster.wait_for_outcomes(3, timeout=10)
    actual = {"fails_in_outage": outage_code != 0, "fails_across_recovery": recovery_code != 0, "exit_code": exit_code, "uplink_bytes": sum_totals(cluster)}
    expected = {"fails_in_outage": True, "fails_across_recovery": True, "exit_code": 3, "uplink_bytes": 5000}
    return report_result(expected, actual, actual == expected)


resolve_kafka_class_path()
run_isolated(run_case)
