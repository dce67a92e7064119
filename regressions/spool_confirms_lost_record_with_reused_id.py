"""A spool sends 100 new records under ids that are published. No coordinator runs, and both workers that acknowledge them lose their disks.
The publication query finds their ids, so `awaitPublication` must not return before the spool has resent them. They would be in no total and no reject.

--control keeps the disks, and the records become `sequence_conflict` rejects."""
from clients_support import JavaClient, list_site_addresses, read_current_totals, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated

RECORD_COUNT = 100
DAMAGED_NAMES = ("worker-0", "worker-1")


def run_case(work_directory):
    client, cluster = JavaClient(work_directory), start_small_cluster(work_directory, worker_count=3)
    cluster.post_records(format_records(create_records(0, RECORD_COUNT)))
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("coordinator-0", "worker-2")
    client.connect_client(list_site_addresses(cluster), spool_directory=f"{work_directory}/spool")
    client.require_success("send_with_ids", record_count=RECORD_COUNT)
    client.require_success("flush")
    cluster.kill_nodes(*DAMAGED_NAMES)
    if not IS_CONTROL:
        cluster.delete_data(*DAMAGED_NAMES)
    cluster.start_cluster()
    is_published = client.run_command("await_publication", timeout_millis=100000) == "ok"
    read_current_totals(cluster)
    reject_count = sum(cluster.count_reject_reasons().values())
    return report_result(f"published=False, or at least {RECORD_COUNT} rejects", f"published={is_published}, reject_count={reject_count}", not is_published or reject_count >= RECORD_COUNT)


run_isolated(run_case)
