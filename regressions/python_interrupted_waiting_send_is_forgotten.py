"""Two threads share a Python client while the workers are paused. A signal interrupts the main thread's `send_records` while it waits for the other thread's.
examples/README.md: "After a signal has interrupted it, it raises UnfinishedSendError on that thread until you pass the error's batch to send_batch.
That batch has the records of the interrupted call." A program that relies on this must bill all records.

--control starts no second thread."""
import signal
import threading
import time

from clients_support import list_site_addresses, start_small_cluster, tally_client
from harness import IS_CONTROL, START_MILLIS, log_step, report_result, run_isolated

RECORDS = [{"subscriber_id": "1000", "event_time": START_MILLIS, "uplink_bytes": 10, "downlink_bytes": 100}] * 100


class SendTimeout(Exception):
    pass


def raise_timeout(*_: object) -> None:
    raise SendTimeout()


def run_case(work_directory: str) -> bool:
    cluster = start_small_cluster(work_directory)
    client = tally_client.TallyClient(list_site_addresses(cluster), site_id=1)
    client.send_records(RECORDS)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_names("worker"))
    thread = threading.Thread(target=client.send_records, args=(RECORDS,))
    if not IS_CONTROL:
        thread.start()
        time.sleep(0.5)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(2)
    try:
        client.send_records(RECORDS)
    except SendTimeout:
        log_step("send_records was interrupted")
    cluster.signal_nodes(signal.SIGCONT, *cluster.get_names("worker"))
    try:
        client.send_records(RECORDS)
        log_step("the next send_records raised no UnfinishedSendError")
    except tally_client.UnfinishedSendError as unfinished:
        client.send_batch(unfinished.batch)
        client.send_records(RECORDS)
    expected_count = 300 if IS_CONTROL else 400
    cluster.wait_for_outcomes(expected_count, 15)
    cluster.run_tally("audit", "gaps")
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result(f"billed={expected_count}", f"billed={billed_count} {client.get_status()}", billed_count == expected_count)


run_isolated(run_case)
