"""On a local cluster, the site port closes the connection of another user of the machine, and HTTP gives that user only metrics unless the request has the secret.

--control runs the same client as the cluster's user, who must get every answer."""
import json
import os
import socket

from harness import IS_CONTROL, Cluster, read_file, report_result, run_isolated

OTHER_USER_ID = 65534


def is_site_connection_kept(cluster):
    host, port = cluster.addresses["worker-0"]
    with socket.create_connection((host, port + 2), timeout=3) as connection:
        try:
            return connection.recv(1) != b""
        except socket.timeout:
            return True
        except ConnectionResetError:
            return False


def read_status_code(cluster, path, headers=""):
    host, port = cluster.addresses["ledger-0"]
    with socket.create_connection((host, port + 1), timeout=30) as connection:
        connection.sendall(f"GET {path} HTTP/1.1\r\n{headers}Connection: close\r\n\r\n".encode())
        return int(connection.makefile("rb").readline().split()[1])


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    cluster.start_cluster()
    authorization = f"Authorization: Bearer {read_file(f'{cluster.directory}/admin.secret').strip()}\r\n"
    # Loads the codec for host names, which the other user may be unable to read.
    read_status_code(cluster, "/health")
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() == 0:
        if not IS_CONTROL:
            os.setuid(OTHER_USER_ID)
        answers = {"site": is_site_connection_kept(cluster), "metrics": read_status_code(cluster, "/metrics"), "totals": read_status_code(cluster, "/v1/totals"),
                   "totals_with_secret": read_status_code(cluster, "/v1/totals", authorization)}
        os.write(write_descriptor, json.dumps(answers).encode())
        os._exit(0)
    os.close(write_descriptor)
    actual = json.loads(os.read(read_descriptor, 1000))
    expected = {"site": IS_CONTROL, "metrics": 200, "totals": 200 if IS_CONTROL else 401, "totals_with_secret": 200}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
