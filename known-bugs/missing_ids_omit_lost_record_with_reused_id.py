"""A client without a spool sends 100 new records under ids that are published. No coordinator runs, and both workers that acknowledge them lose their disks.
`findMissingIds` lists none of them, although they are in no total and no reject.

--control keeps the disks, and the records become `sequence_conflict` rejects."""
from clients_support import JavaClient, list_site_addresses, read_current_totals, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated

RECORD_COUNT = 100
DAMAGED_NAMES = ("worker-0", "worker-1")


def run_case(work_directory: str) -> bool:
    client, cluster = JavaClient(work_directory), start_small_cluster(work_directory, worker_count=3)
    cluster.post_records(format_records(create_records(0, RECORD_COUNT)))
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("coordinator-0", "worker-2")
    client.connect_client(list_site_addresses(cluster))
    client.require_success("send_with_ids", record_count=RECORD_COUNT)
    cluster.kill_nodes(*DAMAGED_NAMES)
    if not IS_CONTROL:
        cluster.delete_data(*DAMAGED_NAMES)
    cluster.start_cluster()
    missing_ids = client.run_command("find_missing_ids", record_count=RECORD_COUNT, timeout_millis=100000)
    read_current_totals(cluster)
    reject_count = sum(cluster.count_reject_reasons().values())
    return report_result(f"missing ids, or {RECORD_COUNT} rejects", f"missing_ids={missing_ids} reject_count={reject_count}", missing_ids != "[]" or reject_count >= RECORD_COUNT)


run_isolated(run_case)
