"""A cluster had a possible loss, which was dismissed before the spool existed. A program sends 100 records under used ids, calls `flush` and exits.
The operator dismisses the conflicts. The program starts again, and nothing was lost meanwhile, so no reject may be open.

--control leaves out the earlier loss."""
from clients_support import JavaClient, list_site_addresses, read_current_totals, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    client, cluster = JavaClient(work_directory), start_small_cluster(work_directory, worker_count=3)
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    if not IS_CONTROL:
        cluster.kill_nodes("worker-0", "worker-1")
        cluster.delete_data("worker-0", "worker-1")
        cluster.start_cluster()
        require_condition(wait_until(lambda: "input_possibly_lost" in cluster.list_alarm_codes(), 30), "no loss was reported")
        cluster.run_tally("cluster", "dismiss-loss", "1", check=True)
    client.connect_client(list_site_addresses(cluster), spool_directory=f"{work_directory}/spool")
    for command_name in ("send_with_ids", "flush", "close"):
        client.require_success(command_name, record_count=100)
    cluster.require_outcomes(200)
    cluster.run_tally("ledger", "dismiss", "--all", check=True)
    client.connect_client(list_site_addresses(cluster), spool_directory=f"{work_directory}/spool")
    client.require_success("await_publication")
    read_current_totals(cluster)
    actual = cluster.count_reject_reasons()
    return report_result({}, actual, not actual)


run_isolated(run_case)
