"""`tally node --listen-address` binds another address than the node's host, and without TLS only one on loopback."""
import subprocess

from harness import Cluster, report_result, run_isolated, wait_until

LISTEN_ADDRESS = "127.0.9.9"


def list_bound_addresses():
    lines = subprocess.run(["ss", "-Hltn"], capture_output=True, text=True, check=True).stdout.splitlines()
    return [line.split()[3].rpartition(":")[0].strip("[]").removeprefix("::ffff:") for line in lines]


def run_case(work_directory):
    cluster = Cluster(work_directory)
    command = [cluster.create_command()[0], "node", "--config", f"{cluster.directory}/cluster.conf", "--name", "worker-0", "--listen-address"]
    refusal = subprocess.run([*command, "0.0.0.0"], capture_output=True, text=True, timeout=120)
    is_refused = refusal.returncode != 0 and "requires TLS" in refusal.stderr
    with subprocess.Popen([*command, LISTEN_ADDRESS]) as node:
        wait_until(lambda: len(list_bound_addresses()) == 3, 120)
        addresses = list_bound_addresses()
        node.kill()
    return report_result(f"is_refused=True addresses={[LISTEN_ADDRESS] * 3}", f"is_refused={is_refused} addresses={addresses}",
                         is_refused and addresses == [LISTEN_ADDRESS] * 3)


run_isolated(run_case)
