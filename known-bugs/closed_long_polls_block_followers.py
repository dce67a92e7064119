"""Clients start 256 long polls, one at a time, and disconnect. The closed polls keep their slots, so `tally ledger follow` exits.

--control starts 200."""
import socket
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 1)))
    cluster.require_outcomes(1)
    host, port = cluster.addresses["ledger-0"]
    for _ in range(200 if IS_CONTROL else 256):
        with socket.create_connection((host, port + 1)) as connection:
            connection.sendall(b"GET /v1/status?wait_for_batch=100&timeout_ms=60000 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
            time.sleep(0.01)
    time.sleep(2)
    answer = cluster.send_request("ledger-0", "/v1/status?wait_for_batch=1")
    exit_code = cluster.run_tally("ledger", "follow", timeout=18).returncode
    return report_result("status=200, and follow runs until it is stopped (exit_code=124)", f"{answer} exit_code={exit_code}", answer[0] == 200 and exit_code == 124)


run_isolated(run_case)
