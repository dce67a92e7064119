"""A fork abandons usage that the workers lack, a period close and an adjustment. The repeated close includes the adjustment.

--control has no adjustment."""
from harness import Cluster, IS_CONTROL, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="job = period-totals")

    def list_totals():
        rows = []
        wait_until(lambda: rows.extend(cluster.read_rows("/v1/totals") or []) or rows, 30)
        return sorted((row["adjustment_batch"] > 0, row["uplink_bytes"]) for row in rows)

    def create_record(sequence, byte_count):
        return 1, 1, sequence, 100, "2026-01-10T00:00:00Z", byte_count, byte_count

    cluster.start_cluster()
    cluster.back_up_coordinator(*cluster.get_names("worker"))
    records = [create_record(0, 500)]
    cluster.post_records(format_records(records))
    cluster.require_outcomes(1)
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    if not IS_CONTROL:
        records.append(create_record(1, 7))
        cluster.post_records(format_records(records[1:]))
        cluster.require_outcomes(2)
    expected_totals = list_totals()
    export_path = cluster.restore_coordinator_and_resolve_fork()
    cluster.post_records(format_records(records))
    cluster.run_tally("send", export_path, check=True)
    cluster.require_outcomes(len(records))
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    totals = list_totals()
    return report_result(f"(is_adjustment, uplink_bytes)={expected_totals}", totals, totals == expected_totals)


run_isolated(run_case)
