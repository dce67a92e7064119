"""After `cluster remove-worker --accept-loss`, the dead worker's credential still passes the handshake of a node port, and is accepted over HTTP.

--control also revokes it."""
import socket
import ssl

from harness import IS_CONTROL, report_result, run_isolated
from stress_support import StressCluster, copy_credentials


def passes_node_handshake(cluster, credential_directory):
    """With TLS 1.3, a refusal of the client's certificate arrives as an alert at the first read."""
    host, port = cluster.addresses["coordinator-0"]
    context = cluster.create_context("nodes/worker-2", credential_directory)
    with context.wrap_socket(socket.create_connection((host, port), timeout=5), server_hostname=host) as connection:
        try:
            return connection.recv(1) != b""
        except TimeoutError:
            return True
        except (ssl.SSLError, ConnectionError):
            return False


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True, coordinator_count=1)
    cluster.start_cluster()
    credential_directory = copy_credentials(cluster, f"{work_directory}/removed-host")
    cluster.kill_nodes("worker-2")
    cluster.run_tally("cluster", "remove-worker", "worker-2", "--accept-loss", check=True)
    if IS_CONTROL:
        cluster.run_tally("credentials", "revoke", "--node", "worker-2", check=True)
    actual = {"passes_node_handshake": passes_node_handshake(cluster, credential_directory),
              "history_status": cluster.send_as("nodes/worker-2", "coordinator-0", "GET", "/v1/history", credential_directory=credential_directory)[0]}
    expected = {"passes_node_handshake": False, "history_status": 401}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
