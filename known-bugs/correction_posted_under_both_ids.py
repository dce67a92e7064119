"""A reject is corrected, and then posted under the correction id of release 0.1, as an export from before a fork has it. Both are billed.

--control posts the same export twice."""
from harness import START_MILLIS, Cluster, IS_CONTROL, format_records, report_result, require_condition, run_isolated, wait_until

VERSION_1_CORRECTION_ID = 9104006522078526011, 0


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="job = period-totals")
    cluster.start_cluster()
    cluster.post_records(format_records([(1, 1, 0, 100, 5, 500, 0)]))
    rejects, totals = [], {}
    require_condition(wait_until(lambda: rejects.extend(cluster.read_rows("/v1/rejects") or []) or rejects, 60), "no reject is listed")
    correction_id = rejects[0]["stream_id"], rejects[0]["sequence"]
    for stream_id, sequence in correction_id, correction_id if IS_CONTROL else VERSION_1_CORRECTION_ID:
        cluster.post_records(format_records([(1, stream_id, sequence, 100, START_MILLIS, 500, 0)]))
    require_condition(wait_until(lambda: totals.update(cluster.read_audit_totals()) or totals.get("received", 0) >= 3, 60), "the corrections are not visible")
    return report_result("billed=1", f"billed={totals['billed']}", totals["billed"] == 1)


run_isolated(run_case)
