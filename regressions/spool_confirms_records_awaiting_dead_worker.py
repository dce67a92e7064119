"""The originals of 100 published ids are no longer retained, and worker-2 is down, so new records under those ids stay pending for 60 s.
A spool sends such records. When `awaitPublication` returns, they must have their rejects, because the spool then deletes its copy.

--control leaves worker-2 running."""
import time

from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated

RECORD_COUNT = 100


def run_case(work_directory: str) -> bool:
    client = JavaClient(work_directory)
    cluster = start_small_cluster(work_directory, worker_count=3, configuration="settings { retained_block_bytes = 0, checkpoint_interval_millis = 500 }\n")
    cluster.post_records(format_records(create_records(0, RECORD_COUNT)))
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    # A restart seals the files of the originals, so that the workers can delete them.
    cluster.stop_cluster()
    cluster.start_cluster()
    time.sleep(15)
    if not IS_CONTROL:
        cluster.kill_nodes("worker-2")
    client.connect_client(list_site_addresses(cluster, "worker-0"), spool_directory=f"{work_directory}/spool")
    client.require_success("send_with_ids", record_count=RECORD_COUNT)
    client.require_success("await_publication", timeout_millis=150000)
    reasons = cluster.count_reject_reasons()
    return report_result(f"{RECORD_COUNT} rejects", f"{reasons} {cluster.read_audit_totals()}", sum(reasons.values()) == RECORD_COUNT)


run_isolated(run_case)
