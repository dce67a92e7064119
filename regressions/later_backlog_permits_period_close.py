"""One partition of period-totals holds the keys of an earlier month and reaches its limit, so the next input is deferred. That input belongs to last month.

`period close` of last month must be refused, because its totals would lack those records. That of the earlier month must succeed, which frees the state,
and no record may become an adjustment. --control passes --skip-pending to the second close."""
from core_support import format_heap_options, get_epoch_millis, get_month_start, list_stopped_nodes, send_usage
from harness import IS_CONTROL, Cluster, report_result, require_condition, run_isolated, wait_until

REQUEST_RECORD_COUNT, MAX_RECORD_COUNT = 50_000, 3_000_000
HOUR_MILLIS = 3_600_000


def run_case(work_directory: str) -> bool:
    configuration = 'job = "period-totals"\nbatch_interval = 200ms\n' + format_heap_options(ledger=1000, worker=224)
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=1, configuration=configuration)
    cluster.start_cluster()
    record_count = 0

    def is_at_limit() -> bool:
        return "partition_too_large" in cluster.list_alarm_codes()

    def send_keys(months_ago: int) -> int:
        event_millis = get_epoch_millis(get_month_start(months_ago)) + HOUR_MILLIS
        send_usage(cluster, 1 + record_count // REQUEST_RECORD_COUNT, REQUEST_RECORD_COUNT, event_millis, first_subscriber=10_000 + record_count)
        return REQUEST_RECORD_COUNT

    while record_count < MAX_RECORD_COUNT and not is_at_limit():
        record_count += send_keys(2 if record_count < MAX_RECORD_COUNT // 2 else 1)
        wait_until(lambda: cluster.wait_for_outcomes(record_count, 0) or is_at_limit(), 30)
    require_condition(wait_until(is_at_limit, 10) and record_count > MAX_RECORD_COUNT // 2, f"the limit was not reached in the second month: record_count={record_count}")
    record_count += send_keys(1)
    refused = cluster.run_tally("period", "close", str(get_month_start(1)), "--timeout", "5s")
    closed = cluster.run_tally("period", "close", str(get_month_start(2)), "--timeout", "120s", *(["--skip-pending"] if IS_CONTROL else []))
    if closed.returncode == 0:
        cluster.wait_for_outcomes(record_count, 120)
    last_rows = cluster.read_rows(f"/v1/totals?subscriber_id={10_000 + record_count - 1}") or []
    actual = {"exit_codes": [refused.returncode, closed.returncode], "billed": cluster.read_audit_totals().get("billed"),
              "adjustment_batches": [row["adjustment_batch"] for row in last_rows], "stopped": list_stopped_nodes(cluster)}
    expected = {"exit_codes": [1, 0], "billed": record_count, "adjustment_batches": [0], "stopped": []}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
