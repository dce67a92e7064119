"""This release sends a file with --assign-ids. The `tally` of 0.1, with a copy of cluster.conf that lacks format_version, sends it again.

The script posts the ids that 0.1 derives, so it needs no build of that release. --control repeats the send with this release."""
from harness import IS_CONTROL, Cluster, format_records, report_result, run_isolated, write_file

EVENT_MILLIS = 1767225600000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    write_file(path, f"subscriber_id,event_time,uplink_bytes,downlink_bytes\n06,{EVENT_MILLIS},1,2\n06,{EVENT_MILLIS},3,4\n")
    cluster.run_tally("send", path, "--assign-ids", check=True)
    cluster.require_outcomes(2)
    if IS_CONTROL:
        cluster.run_tally("send", path, "--assign-ids", check=True)
    else:
        cluster.post_records(format_records([(7986859063363650587, 757758656773403968, index, "06", EVENT_MILLIS, 2 * index + 1, 2 * index + 2) for index in range(2)]))
    cluster.wait_for_outcomes(4, 15)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed=2", f"billed={billed_count}", billed_count == 2)


run_isolated(run_case)
