"""A site moves to a cluster whose job has other fields, by the procedure of docs/client.md: spool export --unsent, and send. The export also has the records that
the first cluster has acknowledged and published, so both clusters bill them.

--control restarts the client between the acknowledged and the unsent records, which puts them into different files of the spool."""
import os

from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, Cluster, log_step, read_file, report_result, require_condition, run_isolated, wait_until
import subprocess

BILLED_COUNT, UNSENT_COUNT = 100, 10


def run_case(work_directory):
    first, spool_directory, export_path = start_small_cluster(work_directory), f"{work_directory}/spool", f"{work_directory}/unsent.jsonl"
    client = JavaClient(work_directory)
    client.connect_client(list_site_addresses(first), spool_directory=spool_directory)
    client.require_success("send_numbered", record_count=BILLED_COUNT)
    first.require_outcomes(BILLED_COUNT)
    require_condition(wait_until(lambda: "pendingRecordCount=0," in client.run_command("get_status", quiet=True), 30), "the records are not acknowledged")
    first_count = first.read_audit_totals()["billed"]
    if IS_CONTROL:
        client.require_success("close")
        client.connect_client(list_site_addresses(first), spool_directory=spool_directory)
    first.stop_cluster()
    client.require_success("send_numbered", record_count=UNSENT_COUNT)
    client.require_success("close")
    result = subprocess.run(["bin/tally", "spool", "export", spool_directory, "--unsent", "--output", export_path], capture_output=True, text=True, check=True)
    log_step(result.stdout, result.stderr, f"line_count={len(read_file(export_path).splitlines())}")
    os.makedirs(f"{work_directory}/second")
    second = Cluster(f"{work_directory}/second", worker_count=2, coordinator_count=1, partition_count=2, configuration='cluster_id = "second"\njob = "period-totals"\n')
    second.start_cluster()
    second.run_tally("send", export_path, check=True)
    second.require_outcomes(UNSENT_COUNT)
    billed_count = first_count + second.read_audit_totals()["billed"]
    return report_result(f"billed_count={BILLED_COUNT + UNSENT_COUNT}", f"billed_count={billed_count}", billed_count == BILLED_COUNT + UNSENT_COUNT)


run_isolated(run_case)
