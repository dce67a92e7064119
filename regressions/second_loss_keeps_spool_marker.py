"""worker-0 and worker-1 lose their disks while worker-2 is down, so possible loss 1 is logged and its repair waits. A new spool then sends 100 new records
under published ids, and the same two disks are lost again. `awaitPublication` must not return before the spool has resent those records (docs/client.md).

--control leaves out the first loss."""
from clients_support import JavaClient, list_site_addresses, read_current_totals, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until

RECORD_COUNT = 100
DAMAGED_NAMES = ("worker-0", "worker-1")


def run_case(work_directory):
    client, cluster = JavaClient(work_directory), start_small_cluster(work_directory, worker_count=3)
    cluster.post_records(format_records(create_records(0, RECORD_COUNT)))
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("worker-2")
    if not IS_CONTROL:
        cluster.kill_nodes(*DAMAGED_NAMES)
        cluster.delete_data(*DAMAGED_NAMES)
        cluster.start_nodes(*DAMAGED_NAMES)
        require_condition(wait_until(lambda: "input_possibly_lost" in cluster.list_alarm_codes(), 40), "no loss was reported")
    client.connect_client(list_site_addresses(cluster, *DAMAGED_NAMES), spool_directory=f"{work_directory}/spool")
    client.require_success("send_with_ids", record_count=RECORD_COUNT)
    client.require_success("flush")
    cluster.kill_nodes(*DAMAGED_NAMES)
    log_step(f"alarms={cluster.list_alarm_codes()} totals={cluster.read_audit_totals()}")
    cluster.delete_data(*DAMAGED_NAMES)
    cluster.start_cluster()
    result = client.run_command("await_publication", timeout_millis=100000)
    log_step(read_current_totals(cluster), f"alarms={cluster.list_alarm_codes()}")
    reject_count = len(cluster.require_rows("/v1/rejects"))
    return report_result(f"awaitPublication=ok, and at least {RECORD_COUNT} rejects", f"awaitPublication={result}, reject_count={reject_count}", result == "ok" and reject_count >= RECORD_COUNT)


run_isolated(run_case)
