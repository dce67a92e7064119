"""Format version 2 sent a file with --assign-ids. A row is inserted, and this release bills the last row again.

--control appends the row instead."""
import hashlib
import struct

from harness import IS_CONTROL, START_MILLIS, Cluster, format_records, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    # These are the ids that version 2 derived from --source-name usage.
    site_hash, stream_hash = struct.unpack_from(">QQ", hashlib.sha256(b"name:usage").digest())
    cluster.post_records(format_records([(site_hash % 2**63, stream_hash % 2**32, index, index + 1, START_MILLIS, 10, 100) for index in range(2)]))
    cluster.require_outcomes(2)

    rows = "".join(f"{subscriber_id},{START_MILLIS},10,100\n" for subscriber_id in ((1, 2, 3) if IS_CONTROL else (1, 3, 2)))
    write_file(f"{work_directory}/usage.csv", "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + rows)
    if cluster.run_tally("send", f"{work_directory}/usage.csv", "--assign-ids", "--source-name", "usage").returncode == 0:
        cluster.require_outcomes(3)
    record_count = cluster.read_rows("/v1/totals?subscriber_id=2")[0]["record_count"]
    return report_result("record_count=1 for subscriber 2", f"record_count={record_count}", record_count == 1)


run_isolated(run_case)
