"""Release 0.1 sent a file with --assign-ids, and `files finish-upgrade` ran before the file was registered. A row is inserted, and the old rows must not be billed again.

--control appends the row instead."""
from harness import IS_CONTROL, Cluster, format_records, report_result, run_isolated, write_file

EVENT_MILLIS = 1767225600000
# Release 0.1 derived them from the rows with the uplink_bytes 1 and 3.
SITE_AND_STREAM_IDS = (7986859063363650587, 757758656773403968)


def run_case(work_directory):
    first_row, second_row, new_row = (("06", EVENT_MILLIS, byte_count, byte_count + 1) for byte_count in (1, 3, 5))
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    cluster.post_records(format_records([(*SITE_AND_STREAM_IDS, 0, *first_row), (*SITE_AND_STREAM_IDS, 1, *second_row)]))
    cluster.require_outcomes(2)
    cluster.run_tally("files", "finish-upgrade", check=True)

    rows = (first_row, second_row, new_row) if IS_CONTROL else (first_row, new_row, second_row)
    path = f"{work_directory}/usage.csv"
    write_file(path, format_records(rows).removeprefix("site_id,stream_id,sequence,"))
    if cluster.run_tally("send", path, "--assign-ids").returncode != 3:
        cluster.require_outcomes(3)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed<=3", f"billed={billed_count}", billed_count <= 3)


run_isolated(run_case)
