"""One partition's state would grow to 240 MB, and three workers have heaps of 192 MiB. Its worker exhausts its heap and exits with code 3, and so does each worker that takes it over.
Billing stops, and with fewer than two workers so does input.

--control has 32 partitions, which the workers spill."""
from core_support import collect_exit_codes, format_heap_options, list_stopped_nodes, send_sessions
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated

KEY_COUNT = 120_000


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "SessionDetailsJob") + format_heap_options(ledger=1000, worker=192) + "batch_interval = 200ms\n"
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=32 if IS_CONTROL else 1, configuration=configuration)
    cluster.start_cluster()
    acknowledged_count, is_billed, alarm_codes = 0, True, set()
    while is_billed and acknowledged_count < KEY_COUNT and len(list_stopped_nodes(cluster)) < 2:
        acknowledged_count, is_billed = send_sessions(cluster, acknowledged_count, acknowledged_count + 2000)
        alarm_codes.update(cluster.list_alarm_codes())
    log_step(f"acknowledged_count={acknowledged_count} alarms={sorted(alarm_codes)} exit_codes={collect_exit_codes(cluster)}")
    totals = cluster.read_audit_totals()
    expected = {"billed": KEY_COUNT, "rejected": 0, "stopped": []}
    actual = {"billed": totals.get("billed"), "rejected": totals.get("rejected"), "stopped": list_stopped_nodes(cluster)}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
