"""worker-2 is down. A spool sends 100 new records under published ids, and calls `awaitPublication`, which must not return while their comparison is pending.
worker-0 and worker-1 then lose their disks. The confirmed records must be in the totals or the rejects (docs/protocol.md: Publication queries).

--control waits for their outcome before the loss. --archive gives the cluster an archive. --reopen opens the spool again before the call."""
import sys

from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until

RECORD_COUNT = 100
DAMAGED_NAMES = ("worker-0", "worker-1")


def run_case(work_directory: str) -> bool:
    client = JavaClient(work_directory)
    cluster = start_small_cluster(work_directory, worker_count=3, configuration=f'archive = "{work_directory}/archive"\n' if "--archive" in sys.argv else "")
    cluster.post_records(format_records(create_records(0, RECORD_COUNT)))
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("worker-2")
    client.connect_client(list_site_addresses(cluster, "worker-0"), spool_directory=f"{work_directory}/spool")
    client.require_success("send_with_ids", record_count=RECORD_COUNT)
    if "--reopen" in sys.argv:
        client.require_success("flush")
        client.require_success("close")
        client.connect_client(list_site_addresses(cluster, "worker-0"), spool_directory=f"{work_directory}/spool")
    client.require_success("await_publication")
    if IS_CONTROL:
        cluster.require_outcomes(2 * RECORD_COUNT)
    cluster.kill_nodes(*DAMAGED_NAMES)
    log_step(f"at the loss: {cluster.read_audit_totals()}")
    cluster.delete_data(*DAMAGED_NAMES)
    cluster.start_cluster(check=False)
    cluster.wait_for_outcomes(2 * RECORD_COUNT, 75)
    client.run_command("await_publication")
    client.run_command("get_status")
    log_step(cluster.read_audit_totals(), cluster.list_alarm_codes(), (cluster.read_rows("/v1/rejects") or [])[:1])
    cluster.run_tally("audit", "reconcile", timeout=20)
    cluster.post_records(format_records(create_records(0, 1, site_id=2)), timeout=15)
    log_step(f"bills_new_input={wait_until(lambda: cluster.read_audit_totals().get('billed') == RECORD_COUNT + 1, 15)}")
    reasons = cluster.count_reject_reasons()
    return report_result(f"{RECORD_COUNT} rejects", reasons, sum(reasons.values()) >= RECORD_COUNT)


run_isolated(run_case)
