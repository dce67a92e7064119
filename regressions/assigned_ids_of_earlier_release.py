"""Release 0.1 sent a file with --assign-ids. A new cluster has its records. A row is inserted, and the old rows must not be billed again.

--control appends the row instead."""
from harness import IS_CONTROL, Cluster, format_records, report_result, run_isolated, write_file

EVENT_MILLIS = 1767225600000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    # These are the ids that release 0.1 derived from the two rows.
    cluster.post_records(format_records([(7986859063363650587, 757758656773403968, index, "06", EVENT_MILLIS, 2 * index + 1, 2 * index + 2) for index in range(2)]))
    cluster.require_outcomes(2)

    rows = "".join(f"06,{EVENT_MILLIS},{byte_count},{byte_count + 1}\n" for byte_count in ((1, 3, 5) if IS_CONTROL else (1, 5, 3)))
    write_file(f"{work_directory}/usage.csv", "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + rows)
    if cluster.run_tally("send", f"{work_directory}/usage.csv", "--assign-ids").returncode == 0:
        cluster.require_outcomes(3)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed<=3", f"billed={billed_count}", billed_count <= 3)


run_isolated(run_case)
