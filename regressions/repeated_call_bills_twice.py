"""A signal interrupts a send of the Python client. The program repeats the call, which is refused, and finishes the first send. The record is billed once.

--control lets the first call finish."""
import signal
import sys

from harness import IS_CONTROL, START_MILLIS, Cluster, report_result, run_isolated

sys.path.insert(0, "examples/python")
from tally_client import TallyClient, UnfinishedSendError  # noqa: E402


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    host, port = cluster.addresses["worker-0"]
    client = TallyClient([f"{host}:{port + 2}"], 1)
    record = {"event_time": START_MILLIS, "uplink_bytes": 1, "downlink_bytes": 1}
    client.send_records([record | {"subscriber_id": "1"}])

    def handle_alarm(*_):
        cluster.signal_nodes(signal.SIGCONT, *cluster.get_names("worker"))
        if not IS_CONTROL:
            cluster.require_outcomes(2)
            raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, handle_alarm)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_names("worker"))
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    records = [record | {"subscriber_id": "2"}]
    try:
        client.send_records(records)
    except KeyboardInterrupt:
        try:
            client.send_records(records)
        except UnfinishedSendError as error:
            client.send_batch(error.batch)
    cluster.require_outcomes(2)
    cluster.wait_for_outcomes(3, timeout=5)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result("billed=2", f"billed={billed_count}", billed_count == 2)


run_isolated(run_case)
