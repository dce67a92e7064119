"""A fork abandons usage that the workers lack, and then a table load. That usage is billed after the repeated load, in another period.

--control does not restore the workers."""
from harness import Cluster, IS_CONTROL, format_records, report_result, run_isolated, wait_until, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="job = period-totals")

    def list_totals():
        rows = []
        wait_until(lambda: rows.extend(cluster.read_rows("/v1/totals") or []) or rows, 30)
        return sorted((row["billing_period"], row["uplink_bytes"]) for row in rows)

    def create_record(sequence, byte_count):
        return 1, 1, sequence, 100, "2026-01-10T00:00:00Z", byte_count, byte_count

    cluster.start_cluster()
    cluster.back_up_coordinator(*([] if IS_CONTROL else cluster.get_names("worker")))
    body = format_records([create_record(0, 500)])
    cluster.post_records(body)
    cluster.require_outcomes(1)
    write_file(f"{work_directory}/days.csv", "subscriber_id,cycle_day\n100,15\n")
    load_arguments = "job", "load", "cycle_days", f"{work_directory}/days.csv", "--retroactive"
    cluster.run_tally(*load_arguments, check=True)
    expected_totals = list_totals()
    export_path = cluster.restore_coordinator_and_resolve_fork()
    cluster.run_tally(*load_arguments, check=True)
    cluster.post_records(body)
    cluster.run_tally("send", export_path, check=True)
    cluster.require_outcomes(1)
    totals = list_totals()
    return report_result(f"(billing_period, uplink_bytes)={expected_totals}", totals, totals == expected_totals)


run_isolated(run_case)
