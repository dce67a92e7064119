"""The Python client sends a frame to a paused worker, and gets no answer. Its credential file has meanwhile been replaced with another site's, so the next
worker refuses the frame. `send_records` raises RefusedError, but the first worker stores the records.
The client must keep their ids, so that a retry with the right credential bills them once.

--control uses a new client, so that no frame goes to the paused worker."""
import shutil
import signal

from clients_support import list_site_addresses, tally_client
from harness import IS_CONTROL, START_MILLIS, log_step, report_result, run_isolated
from stress_support import StressCluster

RECORDS = [{"subscriber_id": "1000", "event_time": START_MILLIS, "uplink_bytes": 10, "downlink_bytes": 100}] * 100


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True, coordinator_count=1)
    cluster.start_cluster()
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True)
    path = f"{work_directory}/site.pem"

    def install_credential(site_id):
        shutil.copy(f"{cluster.directory}/credentials/site/{site_id}.pem", path)

    install_credential(1)
    client = tally_client.TallyClient(list_site_addresses(cluster), site_id=1, credential_file=path)
    client.send_records(RECORDS)
    name = next(name for name in cluster.get_names("worker") if list_site_addresses(cluster, name) == [client.connection.receiver])
    install_credential(2)
    if IS_CONTROL:
        client = tally_client.TallyClient(list_site_addresses(cluster), site_id=1, credential_file=path)
    cluster.signal_nodes(signal.SIGSTOP, name)
    try:
        client.send_records(RECORDS)
    except tally_client.RefusedError as refusal:
        log_step(f"send_records raised {refusal!r}; {client.get_status()}")
        cluster.signal_nodes(signal.SIGCONT, name)
        install_credential(1)
        try:
            client.send_records(RECORDS)
        except tally_client.UnfinishedSendError as unfinished:
            client.send_batch(unfinished.batch)
    cluster.require_outcomes(200)
    cluster.wait_for_outcomes(300, 15)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed=200", f"billed={billed_count}", billed_count == 200)


run_isolated(run_case)
