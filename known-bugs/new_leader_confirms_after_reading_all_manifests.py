"""300 batches follow the latest backup, as after 5 minutes with the default settings. The store then takes 100 ms per read of a manifest, and the leader restarts.
A spool's record must be confirmed within 15 s of its publication. The new leader instead reads all 300 manifests first, one at a time, although its own backup makes them obsolete.

--control takes a backup before the restart. Environment: SEAWEEDFS_EXECUTABLE."""
import re
import time

from archive_support import read_visible_batch
from assumptions_support import BUCKET, HttpProxy, start_s3_server
from clients_support import JavaClient, list_site_addresses, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, report_result, run_isolated

BATCH_COUNT = 300
MAX_DELAY_SECONDS = 15


class SlowReadProxy(HttpProxy):
    delay_seconds = 0.0
    read_count = 0

    def forward_exchange(self, request_head, *streams):
        if self.delay_seconds and re.match(rb"GET [^ ?]*/manifests/", request_head):
            self.read_count += 1
            time.sleep(self.delay_seconds)
        super().forward_exchange(request_head, *streams)


def run_case(work_directory: str) -> bool:
    start_s3_server(work_directory)
    proxy = SlowReadProxy()
    client = JavaClient(work_directory)
    settings = "settings { checkpoint_interval_millis = 2000, backup_interval_millis = 3600000 }"
    cluster = start_small_cluster(work_directory, configuration=f'archive = "s3://{BUCKET}/cluster"\nbatch_interval = 100ms\n{settings}\n')
    cluster.run_tally("backup", check=True, timeout=300)
    record_count = 0
    while read_visible_batch(cluster) < BATCH_COUNT:
        cluster.post_records(format_records(create_records(record_count, record_count + 1)), timeout=180)
        record_count += 1
        time.sleep(0.03)
    cluster.require_outcomes(record_count, timeout=180)
    if IS_CONTROL:
        time.sleep(5)
        cluster.run_tally("backup", check=True, timeout=300)
    cluster.kill_nodes("coordinator-0")
    proxy.delay_seconds = 0.1
    cluster.start_nodes("coordinator-0")
    client.connect_client(list_site_addresses(cluster), spool_directory=f"{work_directory}/spool")
    client.require_success("send_numbered", timeout_millis=180000)
    cluster.require_outcomes(record_count + 1, timeout=180)
    start_time = time.monotonic()
    client.run_command("await_publication", timeout_millis=180000)
    delay_seconds = time.monotonic() - start_time
    return report_result(f"delay_seconds<={MAX_DELAY_SECONDS}", f"delay_seconds={delay_seconds:.1f} read_count={proxy.read_count}", delay_seconds <= MAX_DELAY_SECONDS)


run_isolated(run_case)
