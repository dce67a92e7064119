"""The Python client raises ValueError, as for an invalid record, for a frame that a worker then stores. The records are sent again with corrected receivers, and are billed twice.

The second receiver lacks its port, which nothing checks until the first receiver is paused. --control gives it the port."""
import signal
import threading

from clients_support import list_site_addresses, read_current_totals, start_small_cluster, tally_client
from harness import IS_CONTROL, START_MILLIS, log_step, report_result, run_isolated

RECORDS = [{"subscriber_id": "1000", "event_time": START_MILLIS, "uplink_bytes": 10, "downlink_bytes": 100}] * 100


def run_case(work_directory):
    cluster = start_small_cluster(work_directory, worker_count=3)
    first, second = list_site_addresses(cluster, "worker-0", "worker-1")
    threading.excepthook = lambda failure: log_step(f"a thread of the client ended with {failure.exc_value!r}")
    try:
        client = tally_client.TallyClient([first, second if IS_CONTROL else second.split(":")[0]], site_id=1)
    except ValueError as refusal:
        log_step(f"the constructor raised {refusal!r}")
        client = tally_client.TallyClient([first, second], site_id=1)
    client.send_records(RECORDS)
    cluster.signal_nodes(signal.SIGSTOP, "worker-0")
    try:
        client.send_records(RECORDS)
    except ValueError as failure:
        log_step(f"send_records raised {failure!r}")
        cluster.signal_nodes(signal.SIGCONT, "worker-0")
        tally_client.TallyClient([first, second], site_id=1).send_records(RECORDS)
    cluster.signal_nodes(signal.SIGCONT, "worker-0")
    cluster.wait_for_outcomes(300, 10)
    billed_count = read_current_totals(cluster)["billed"]
    return report_result("billed=200", f"billed={billed_count}", billed_count == 200)


run_isolated(run_case)
