"""One partition of period-totals holds last month's keys and reaches its limit, so the next input is deferred. That input has the first
instant of this month, and the leader knows event times only to 10 s.

`period close` of last month must succeed, because it frees the state and no deferred record is in that month. --control passes --skip-pending."""
from core_support import format_heap_options, get_epoch_millis, get_month_start, list_stopped_nodes, send_usage
from harness import IS_CONTROL, Cluster, log_step, report_result, run_isolated, wait_until

REQUEST_RECORD_COUNT, MAX_RECORD_COUNT = 50_000, 3_000_000


def run_case(work_directory):
    configuration = 'job = "period-totals"\nbatch_interval = 200ms\n' + format_heap_options(ledger=1000, worker=224)
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=1, configuration=configuration)
    cluster.start_cluster()
    record_count = 0

    def is_stopped():
        return "partition_too_large" in cluster.list_alarm_codes() or list_stopped_nodes(cluster)

    def send_keys(months_ago):
        send_usage(cluster, 1 + record_count // REQUEST_RECORD_COUNT, REQUEST_RECORD_COUNT, get_epoch_millis(get_month_start(months_ago)), first_subscriber=10_000 + record_count)
        return REQUEST_RECORD_COUNT

    # The last requests belong to this month, so that no record of last month is deferred.
    while record_count < MAX_RECORD_COUNT and not is_stopped():
        record_count += send_keys(1 if record_count < MAX_RECORD_COUNT // 2 else 0)
        wait_until(lambda: cluster.wait_for_outcomes(record_count, 0) or is_stopped(), 30)
    record_count += send_keys(0)
    log_step(f"record_count={record_count} alarms={cluster.list_alarm_codes()} stopped={list_stopped_nodes(cluster)}")
    result = cluster.run_tally("period", "close", str(get_month_start(1)), "--timeout", "20s", *(["--skip-pending"] if IS_CONTROL else []))
    if result.returncode == 0:
        cluster.wait_for_outcomes(record_count, 90)
    actual = {"exit_code": result.returncode, "billed": cluster.read_audit_totals().get("billed")}
    expected = {"exit_code": 0, "billed": record_count}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
