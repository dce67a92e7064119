"""A ledger node is killed and started during an outage of the archive's store. Reads of the published totals then get 503 until the store returns.

There are two ledger nodes, so a standby has the totals throughout. --control leaves the outage out; --no-restart leaves the kill out; --leader restarts the coordinator instead."""
import sys
import time

from archive_support import end_outage, start_outage
from harness import IS_CONTROL, Cluster, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory: str) -> bool:
    archive = f"{work_directory}/archive"
    # A failover of a merely slow node would stop the reads before the restart. A closed connection still causes one after 200 ms.
    configuration = f'batch_interval = 200ms\narchive = "{archive}"\nsettings {{ ledger_failover_millis = 30000 }}\n'
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, ledger_count=2, configuration=configuration)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    require_condition(cluster.wait_for_replication(), "not fully replicated")
    if not IS_CONTROL:
        start_outage(archive)
    cluster.post_records(format_records(create_records(10, 20)))
    time.sleep(5)
    require_condition(cluster.require_rows("/v1/totals"), "the totals are empty before the restart")
    if "--no-restart" not in sys.argv:
        name = "coordinator-0" if "--leader" in sys.argv else "ledger-0"
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
    time.sleep(5)
    serves_reads = wait_until(lambda: cluster.read_rows("/v1/totals"), 40)
    log_step([cluster.send_request(name, "/v1/totals?subscriber_id=1000") for name in cluster.get_names("ledger")], cluster.list_alarm_codes())
    log_step("input of a new site:", cluster.send_request("worker-0", "/v1/records", format_records(create_records(0, 1, site_id=2))))
    if not IS_CONTROL:
        end_outage(archive)
    cluster.require_outcomes(20)
    return report_result("serves_reads=True", f"serves_reads={serves_reads}", serves_reads)


run_isolated(run_case)
