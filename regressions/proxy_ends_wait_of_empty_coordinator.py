"""The cluster.conf of a session-totals cluster omits `state_version`. An emptied coordinator starts while the other two are down, and a proxy accepts and closes their connections.

Once they run, it must join. --control runs no proxy."""
import socketserver
import threading

from core_support import is_running
from harness import IS_CONTROL, Cluster, report_result, run_isolated, wait_until


class ClosingProxy(socketserver.TCPServer):
    allow_reuse_address = True


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, configuration='job = "session-totals"\nbatch_interval = 200ms')
    cluster.start_cluster()
    cluster.write_configuration()
    peers = ["coordinator-1", "coordinator-2"]
    cluster.kill_nodes("coordinator-0", *peers)
    cluster.delete_data("coordinator-0")
    addresses = [] if IS_CONTROL else [cluster.addresses[name] for name in peers]
    proxies = [ClosingProxy((host, node_port + 1), socketserver.BaseRequestHandler) for host, node_port in addresses]
    for proxy in proxies:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
    cluster.start_nodes("coordinator-0")
    wait_until(lambda: cluster.send_request("coordinator-0", "/health")[0] == 200, 20)
    for proxy in proxies:
        proxy.shutdown()
        proxy.server_close()
    cluster.start_nodes(*peers)
    wait_until(lambda: cluster.send_request("coordinator-0", "/ready")[0] == 200 or not is_running(cluster, "coordinator-0"), 60)
    actual = {"is_running": is_running(cluster, "coordinator-0"), "ready_status": cluster.send_request("coordinator-0", "/ready")[0]}
    expected = {"is_running": True, "ready_status": 200}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
