"""At feature level 4, a spool sends 100 new records under published ids, and `awaitPublication` is called before any batch has them.
The cluster is lost as soon as that call returns, and is restored. A confirmed record is archived (docs/client.md), so 100 rejects must exist.

--control finalizes the cluster first."""
import os
import time

from archive_support import RestoredCluster
from carrier_support import SIZE_OPTIONS
from clients_support import JavaClient, list_site_addresses, read_current_totals
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, run_isolated


def run_case(work_directory):
    client = JavaClient(work_directory)
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=2, configuration=f'batch_interval = 10s\narchive = "{work_directory}/archive"\n')
    cluster.start_nodes("coordinator-0")
    if not IS_CONTROL:
        os.remove(f"{cluster.directory}/run/first-start")
    cluster.start_cluster()
    cluster.run_tally("backup", check=True)
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    client.connect_client(list_site_addresses(cluster), spool_directory=f"{work_directory}/spool")
    client.require_success("send_with_ids", record_count=100)
    client.require_success("flush")
    start_time = time.monotonic()
    client.require_success("await_publication")
    cluster.kill_nodes(*cluster.get_names())
    log_step(f"awaitPublication returned after {time.monotonic() - start_time:.1f} s")
    client.require_success("close")
    restored = RestoredCluster(work_directory)
    restored.restore_archive(f"{work_directory}/archive", *SIZE_OPTIONS)
    restored.start_cluster()
    client.connect_client(list_site_addresses(restored), spool_directory=f"{work_directory}/spool")
    client.run_command("await_publication")
    log_step(read_current_totals(restored))
    reject_count = sum(restored.count_reject_reasons().values())
    return report_result("reject_count=100", f"reject_count={reject_count}", reject_count >= 100)


run_isolated(run_case)
