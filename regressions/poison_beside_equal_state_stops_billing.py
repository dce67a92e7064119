"""A partition has 2 million keys whose 31 private counters are all 0. They take about 550 MB of a worker's heap of 2,500 MiB, and a few MB when packed.
One poison record then arrives among 100 valid ones. It must be rejected as poison_record, and the others must be billed.

The child process that searches for poison records gets a heap of 12 times the packed size, plus 440 MiB, and cannot load the state.
--control gives the counters different values, so that the same state packs less well."""
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated
from shapes_support import encode_rows, find_log_lines, list_alarm_causes, list_exited_nodes, send_frames, set_heap_size

KEY_COUNT, RECORDS_PER_FRAME, VALID_COUNT = 2000000, 50000, 100


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "UsageProfileJob") + "settings { function_timeout_millis = 2000 }"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=1, configuration=configuration)
    set_heap_size(cluster, "worker", 2500)
    set_heap_size(cluster, "ledger", 2000)
    cluster.start_cluster()
    for start in range(0, KEY_COUNT, RECORDS_PER_FRAME):
        rows = [(account, 1, 1, account * 7919 % 251 if IS_CONTROL else 0) for account in range(start, start + RECORDS_PER_FRAME)]
        send_frames(cluster, [(1, 1, start, RECORDS_PER_FRAME, encode_rows(rows))])
        cluster.require_outcomes(start - 3 * RECORDS_PER_FRAME)
    cluster.require_outcomes(KEY_COUNT)
    log_step(f"key_count={KEY_COUNT} keys are billed")
    rows = [(account, 100, 10, 0) for account in range(VALID_COUNT)] + [(0, 100, 0, 0)]
    send_frames(cluster, [(1, 1, KEY_COUNT, len(rows), encode_rows(rows))])
    cluster.wait_for_outcomes(KEY_COUNT + len(rows), timeout=90)
    log_step("alarms:", list_alarm_causes(cluster), "exited nodes:", list_exited_nodes(cluster), find_log_lines(cluster, "[Ii]solat|OutOfMemory")[:2])
    expected = {"billed": KEY_COUNT + VALID_COUNT, "rejects": {"poison_record": 1}}
    actual = {"billed": cluster.read_audit_totals().get("billed"), "rejects": {reason.split(":")[0]: count for reason, count in cluster.count_reject_reasons().items()}}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
