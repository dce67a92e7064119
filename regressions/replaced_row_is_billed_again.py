"""A file without ids is sent with one row replaced, and then with the replaced row at its end. That row must not be billed again.

--control omits the second send."""
from harness import IS_CONTROL, START_MILLIS, Cluster, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    for subscriber_ids in ("123", "1932") if IS_CONTROL else ("123", "193", "1932"):
        write_file(path, "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + "".join(f"{subscriber_id},{START_MILLIS},1,1\n" for subscriber_id in subscriber_ids))
        exit_code = cluster.run_tally("send", path, "--assign-ids", "--source-name=usage").returncode
    cluster.require_outcomes(3 if exit_code else 4)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed=3", f"billed={billed_count}", billed_count == 3)


run_isolated(run_case)
