"""A gateway's spool has a frame of site 1 that waits for `max_site_openings_per_hour`, and after it 100 records of site 2, which are acknowledged and billed.
The gateway moves to a cluster whose job has other fields (docs/client.md: spool export --unsent, and send). Only the first cluster may bill the records of site 2,
and each record of site 3, which was never sent, must be in one of the exported files.

--control lets site 1 stay below the limit."""
import json
import os
import subprocess

from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, Cluster, log_step, read_file, report_result, require_condition, run_isolated, wait_until

RECORD_COUNT = 100


def count_site_records(cluster: Cluster) -> int:
    return sum(row["billed"] for row in cluster.read_rows("/v1/audit/sites") or [] if int(row["site_id"]) == 2)


def run_case(work_directory: str) -> bool:
    first = start_small_cluster(work_directory, configuration="settings { max_site_openings_per_hour = 1000 }\n")
    client, spool_directory, export_path = JavaClient(work_directory), f"{work_directory}/spool", f"{work_directory}/unsent.jsonl"
    client.connect_client(list_site_addresses(first, "worker-0"), spool_directory=spool_directory)
    client.require_success("send_with_gaps", site_id=1, frame_count=500 if IS_CONTROL else 5000)
    client.require_success("send_numbered", site_id=2, record_count=RECORD_COUNT)
    require_condition(wait_until(lambda: count_site_records(first) == RECORD_COUNT, 60), "the records of site_id=2 are not billed")
    client.run_command("get_status")
    first.stop_cluster()
    client.require_success("send_numbered", site_id=3, record_count=1)
    client.require_success("close")
    result = subprocess.run(["bin/tally", "spool", "export", spool_directory, "--unsent", "--output", export_path], capture_output=True, text=True, check=True)
    site_ids = [int(json.loads(line)["site_id"]) for line in read_file(export_path).splitlines()]
    log_step(result.stdout, result.stderr, {site_id: site_ids.count(site_id) for site_id in set(site_ids)})
    same_cluster_path = f"{work_directory}/same-cluster-unsent.jsonl"
    same_cluster_lines = read_file(same_cluster_path).splitlines() if os.path.exists(same_cluster_path) else []
    unsent_count = (site_ids + [int(json.loads(line)["site_id"]) for line in same_cluster_lines]).count(3)
    os.makedirs(f"{work_directory}/second")
    second = Cluster(f"{work_directory}/second", worker_count=2, coordinator_count=1, partition_count=2, configuration='cluster_id = "second"\njob = "period-totals"\n')
    second.start_cluster()
    second.run_tally("send", export_path, check=True)
    second.require_outcomes(len(site_ids))
    billed_count = RECORD_COUNT + count_site_records(second)
    return report_result(f"billed_count={RECORD_COUNT} unsent_count=1", f"billed_count={billed_count} unsent_count={unsent_count}", (billed_count, unsent_count) == (RECORD_COUNT, 1))


run_isolated(run_case)
