"""The authority of a TLS cluster on three hosts is replaced under load, with no restart, exact totals and its revocations intact.

No step locks out an active site without --lock-out-clients."""
import http.client
import json
import os
import shutil
import ssl
import subprocess
import threading
import time

from harness import Cluster, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
RECORDS_PER_REQUEST = 500
RELOAD_SECONDS = 6


class SecureCluster(Cluster):
    """Each host and the clients have their own copy of the files, which only install_host and install_clients update."""

    def __init__(self, work_directory):
        self.work_directory, self.directory, self.processes = work_directory, f"{work_directory}/admin", {}
        self.run_tally("cluster", "init", "--hosts", ",".join(HOSTS), "--partitions=6", "--batch-interval=200ms", check=True, quiet=True)
        self.run_tally("credentials", "issue", "--site", "1-3", check=True, quiet=True)
        self.install_clients()
        for index, host in enumerate(HOSTS):
            self.install_host(host)
            with open(f"{work_directory}/{host}/cluster.conf", "a") as file:
                file.writelines(f'jvm_options.{role} = ["-Xmx400m", "-XX:TieredStopAtLevel=1"]\n' for role in ("coordinator", "ledger", "worker"))
            for role in ("coordinator", "ledger", "worker"):
                self.start_node(host, f"{role}-{index}")

    def start_node(self, host, name):
        with open(f"{self.work_directory}/{host}/{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(["bin/tally", "node", "--config", f"{self.work_directory}/{host}/cluster.conf", "--name", name], stderr=log_file)

    def install_host(self, host):
        shutil.copytree(f"{self.directory}/hosts/{host}", f"{self.work_directory}/{host}", dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("cluster.conf") if os.path.exists(f"{self.work_directory}/{host}") else None)

    def install_clients(self):
        """Replaces the directory in one step, so that no request reads half of a file."""
        self.client_directory = shutil.copytree(f"{self.directory}/credentials", f"{self.work_directory}/clients-{time.monotonic_ns()}")

    def send_secure_request(self, holder, index, port, path, body=None, credential_directory=None):
        """Opens a new connection. Returns (status, body), with the status 0 after any connection error."""
        context = ssl.create_default_context(cafile=f"{self.client_directory}/ca.crt")
        context.load_cert_chain(f"{credential_directory or self.client_directory}/{holder}.pem")
        connection = http.client.HTTPSConnection(HOSTS[index], port, timeout=30, context=context)
        try:
            connection.request("POST" if body else "GET", path, body, {"Content-Type": "text/csv"} if body else {})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as failure:
            return 0, str(failure)
        finally:
            connection.close()

    def post_request(self, site_id, request_index, credential_directory=None):
        records = create_records(request_index * RECORDS_PER_REQUEST, (request_index + 1) * RECORDS_PER_REQUEST, site_id)
        index = request_index % len(HOSTS)
        return self.send_secure_request(f"site/{site_id}", index, 7413 + 3 * index, "/v1/records", format_records(records), credential_directory)[0]

    def count_billed_records(self):
        status, body = self.send_secure_request("reader/default", 0, 7407, "/v1/totals")
        return sum(json.loads(line)["record_count"] for line in body.splitlines()) if status == 200 else None

    def rotate_authority(self, step, check=True):
        return self.run_tally("credentials", "rotate-authority", step, check=check)


def run_case(work_directory):
    cluster = SecureCluster(work_directory)
    require_condition(wait_until(lambda: all(cluster.post_request(1, index) == 200 for index in range(3)) and cluster.count_billed_records(), 120), "the cluster did not start")
    cluster.run_tally("credentials", "revoke", "--site", "3", check=True)
    original_directory = cluster.client_directory
    acknowledgement_times, statuses, stop_event = [time.monotonic()], [], threading.Event()

    def send_load():
        while not stop_event.wait(0.02):
            statuses.append(cluster.post_request(1, 2 + len(acknowledgement_times)))
            if statuses[-1] == 200:
                acknowledgement_times.append(time.monotonic())
    sender = threading.Thread(target=send_load)
    sender.start()

    cluster.rotate_authority("start")
    for host in HOSTS[:2]:
        cluster.install_host(host)
    early_switch = cluster.rotate_authority("switch", check=False)
    cluster.install_host(HOSTS[2])
    first_switch = cluster.rotate_authority("switch")
    cluster.install_host(HOSTS[0])
    original_file_works = not wait_until(lambda: cluster.send_secure_request("site/1", 0, 7413, "/v1/history")[0] == 0, RELOAD_SECONDS, interval=1)
    cluster.install_clients()
    require_condition(wait_until(lambda: "Run again" not in cluster.rotate_authority("switch").stdout, 30), "switch waits for a site that has its new file")
    cluster.install_host(HOSTS[0])
    actual = {"early_switch_names_the_host": early_switch.returncode == 1 and "coordinator-2, ledger-2, worker-2 did not" in early_switch.stderr,
              "switch_waits_for_the_site": "(site 1)" in first_switch.stdout and original_file_works,
              "old_credential_in_overlap": wait_until(lambda: cluster.post_request(2, 0, original_directory) == 200, 30),
              "revocation_holds_in_overlap": wait_until(lambda: cluster.post_request(3, 0, original_directory) == 401, 30)}
    cluster.rotate_authority("switch")
    for host in HOSTS:
        cluster.install_host(host)
    early_finish = cluster.rotate_authority("finish", check=False)
    actual["finish_waits_for_the_site"] = early_finish.returncode == 1 and "(site 2)" in early_finish.stderr
    require_condition(wait_until(lambda: cluster.post_request(2, 0) == 200, 30), "site 2 cannot use its new file")
    cluster.rotate_authority("finish")
    cluster.install_clients()
    for host in HOSTS:
        cluster.install_host(host)
    actual["old_credential_is_refused"] = wait_until(lambda: cluster.post_request(2, 0, original_directory) == 0, 30)
    stop_event.set()
    sender.join()
    actual["no_node_exited"] = all(process.poll() is None for process in cluster.processes.values())
    actual["no_connection_failed"] = 0 not in statuses
    actual["revoked_site_got_no_credential"] = cluster.post_request(3, 0) == 0
    log_step(f"requests={len(statuses)} refused={len(statuses) - statuses.count(200)} longest_pause_seconds="
             f"{max(later - earlier for earlier, later in zip(acknowledgement_times, acknowledgement_times[1:])):.2f}")

    # A restarted host needs new connections to every peer, and a revocation list that the new authority has signed.
    for name in ("coordinator-0", "ledger-0", "worker-0"):
        cluster.processes[name].kill()
        cluster.processes[name].wait()
        cluster.start_node(HOSTS[0], name)
    request_count = 2 + len(acknowledgement_times) + 3
    actual["all_workers_acknowledge"] = all(wait_until(lambda: cluster.post_request(1, index) == 200, 60) for index in range(request_count - 3, request_count))
    actual["totals_are_exact"] = wait_until(lambda: cluster.count_billed_records() == (request_count + 1) * RECORDS_PER_REQUEST, 60)
    log_step(f"billed_record_count={cluster.count_billed_records()}")
    return report_result(dict.fromkeys(actual, True), actual, all(actual.values()))


run_isolated(run_case)
