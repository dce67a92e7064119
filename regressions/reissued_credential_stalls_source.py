"""After the gateway's credential is revoked and issued again, a running source neither uses the new file for HTTP nor exits.
It commits nothing more, and stops billing at an invalid message. This depends on a race: if a registry request meets the revocation, the source exits with 1.

--control issues the credential again without the revocation."""
from connectors_support import KafkaCluster, count_billed_records, format_message, run_parallel, start_source
from harness import IS_CONTROL, log_step, report_result, require_condition, resolve_kafka_class_path, run_isolated, wait_until
from stress_support import StressCluster


def run_case(work_directory):
    kafka = KafkaCluster(work_directory)
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1)
    run_parallel(kafka.start_cluster, cluster.start_cluster)
    kafka.create_topic("usage")
    source = start_source(cluster, kafka)
    kafka.produce_messages("usage", map(format_message, range(100)))
    require_condition(wait_until(lambda: kafka.get_committed_offset("usage") == 100, 60), "the source committed no offset")
    if not IS_CONTROL:
        cluster.run_tally("credentials", "revoke", "--gateway", "default", check=True)
    cluster.run_tally("credentials", "issue", "--gateway", "default", check=True)
    kafka.produce_messages("usage", ["not a record", *map(format_message, range(100, 200))])
    wait_until(lambda: count_billed_records(cluster) == 200 or source.process.poll() is not None, 60)
    source.print_log(5)
    log_step(f"committed_offset={kafka.get_committed_offset('usage')} alarms={cluster.list_alarm_codes()}")
    billed_count, exit_code = count_billed_records(cluster), source.process.poll()
    return report_result("billed=200, or exit_code=1", f"billed={billed_count} exit_code={exit_code}", billed_count == 200 or exit_code == 1)


resolve_kafka_class_path()
run_isolated(run_case)
