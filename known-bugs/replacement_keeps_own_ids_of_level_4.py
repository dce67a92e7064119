"""A named file with and without ids is sent at feature level 4, whose registry does not say that it had ids. `send --replace` keeps those records billed.

--control runs at level 5, where the replacement is refused."""
import json
import os

from credits_support import JANUARY_TIME, send_named_file, sum_totals
from harness import Cluster, IS_CONTROL, report_result, run_isolated, write_file

RECORD = {"subscriber_id": "1", "event_time": JANUARY_TIME, "downlink_bytes": 0}


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'archive = "{work_directory}/archive"\njob = "period-totals"\n')
    cluster.start_nodes("coordinator-0")
    if not IS_CONTROL:
        os.remove(f"{cluster.directory}/run/first-start")
    cluster.start_cluster()
    path = f"{work_directory}/usage.jsonl"

    def write_records(*records):
        write_file(path, "".join(json.dumps(RECORD | record) + "\n" for record in records))

    write_records({"uplink_bytes": 1000}, {"uplink_bytes": 2000, "site_id": 17, "stream_id": 1, "sequence": 0})
    send_named_file(cluster, path, "north")
    write_records({"uplink_bytes": 1}, {"uplink_bytes": 2})
    actual = (send_named_file(cluster, path, "north", "--replace", check=False).returncode, sum_totals(cluster))
    return report_result("(exit_code, uplink_bytes)=(0, 3) or (3, 3000)", actual, actual in ((0, 3), (3, 3000)))


run_isolated(run_case)
