"""A file that release 0.1 sent is not planned yet. One copy is lost, the other is on a stopped worker, and this release sends the file again.

--control loses no copy."""
from harness import IS_CONTROL, Cluster, create_records, format_records, report_result, require_condition, run_isolated, write_file

EVENT_MILLIS = 1767225600000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1)))
    cluster.require_outcomes(1)
    require_condition(cluster.wait_for_replication(), "the first record is not replicated")
    cluster.kill_nodes("coordinator-0", "worker-2")
    # These are the ids that release 0.1 derived from the two rows.
    cluster.post_records(format_records([(7986859063363650587, 757758656773403968, index, "06", EVENT_MILLIS, 2 * index + 1, 2 * index + 2) for index in range(2)]))
    cluster.start_nodes("worker-2")
    cluster.kill_nodes("worker-0", "worker-1")
    if not IS_CONTROL:
        cluster.delete_data("worker-0")
    cluster.start_nodes("worker-0", "coordinator-0")

    write_file(f"{work_directory}/usage.csv", f"subscriber_id,event_time,uplink_bytes,downlink_bytes\n06,{EVENT_MILLIS},1,2\n06,{EVENT_MILLIS},3,4\n")
    cluster.run_tally("send", f"{work_directory}/usage.csv", "--assign-ids", "--timeout=30s")
    cluster.start_nodes("worker-1")
    cluster.require_outcomes(3)
    cluster.wait_for_outcomes(5, 20)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed=3", f"billed={billed_count}", billed_count == 3)


run_isolated(run_case)
