"""The program replaces socket.socket by a subclass in Python, as tracing, proxy and coroutine libraries do. The client takes that socket's errors for a signal handler's, and does not resend.

One of three workers is killed. --control keeps socket.socket. PYTHON_CLIENT_DIRECTORY may name the directory of another release's client."""
import os
import socket
import sys

from harness import Cluster, IS_CONTROL, START_MILLIS, report_result, run_isolated

sys.path.insert(0, os.environ.get("PYTHON_CLIENT_DIRECTORY", "examples/python"))
import tally_client  # noqa: E402

RECORDS = [{"subscriber_id": "1000", "event_time": START_MILLIS, "uplink_bytes": 10, "downlink_bytes": 100}] * 10


class DelegatingSocket(socket.socket):
    def connect(self, address):
        return super().connect(address)


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, partition_count=2)
    cluster.start_cluster()
    receivers = [f"{host}:{port + 2}" for host, port in map(cluster.addresses.get, cluster.get_names("worker"))]
    cluster.kill_nodes("worker-0")
    if not IS_CONTROL:
        socket.socket = DelegatingSocket
    failures = []
    for site_id in range(30):
        try:
            tally_client.TallyClient(receivers, site_id=site_id).send_records(RECORDS)
        except OSError as failure:
            failures.append(repr(failure))
    return report_result("0 of 30 calls raise", f"{len(failures)} raised {set(failures)}", not failures)


run_isolated(run_case)
