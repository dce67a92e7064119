"""An invoice takes the adjustments above the last invoiced batch. resolve-fork reuses no batch number, so the next invoice has the new adjustment.
--control restores nothing."""
from harness import IS_CONTROL, Cluster, format_records, log_step, report_result, run_isolated

INVOICED_ADJUSTMENT_COUNT = 8


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration="job = period-totals\nsettings { checkpoint_interval_millis = 600000 }")

    def send_record(sequence, byte_count):
        cluster.post_records(format_records([(1, 1, sequence, 100, "2026-01-10T00:00:00Z", byte_count, 0)]))
        cluster.require_outcomes(sequence + 1)

    def read_bytes_by_batch():
        return {row["adjustment_batch"]: row["uplink_bytes"] for row in cluster.read_rows("/v1/totals")}

    cluster.start_cluster()
    send_record(0, 1)
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    cluster.back_up_coordinator()
    for sequence in range(1, INVOICED_ADJUSTMENT_COUNT + 1):
        send_record(sequence, 10)
    invoiced_batch = max(read_bytes_by_batch())
    log_step(f"invoiced_batch={invoiced_batch}", sorted(read_bytes_by_batch().items()))
    if not IS_CONTROL:
        cluster.restore_coordinator_and_resolve_fork()
        cluster.require_outcomes(INVOICED_ADJUSTMENT_COUNT + 1)
    send_record(INVOICED_ADJUSTMENT_COUNT + 1, 500)
    log_step(sorted(read_bytes_by_batch().items()))
    byte_count = sum(count for batch, count in read_bytes_by_batch().items() if batch > invoiced_batch)
    return report_result("next_invoice_bytes=500", f"next_invoice_bytes={byte_count}", byte_count == 500)


run_isolated(run_case)
