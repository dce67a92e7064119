"""A site keeps one HTTP connection open through a rotation with --lock-out-clients, and must not send records after the step finish.

Then `restore --credentials` takes a copy from between the steps switch and finish, and the restored cluster must refuse the retired authority's credential.
--control opens a new connection, and restores with the current credentials."""
import threading
import time

from harness import IS_CONTROL, create_records, format_records, log_step, read_file, report_result, require_condition, run_isolated, wait_until, write_file
from stress_support import CSV_HEADERS, StressCluster, copy_credentials, exchange_request, post_usage


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.run_tally("credentials", "issue", "--site", "1", check=True, quiet=True)
    cluster.start_cluster()
    old_directory = copy_credentials(cluster, f"{work_directory}/old")
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 0) == 200, 30), "site 1 cannot send")
    connection, stop_event = cluster.open_connection("worker-0", "site/1"), threading.Event()

    def keep_connection_open():
        while exchange_request(connection, "GET", "/health") and not stop_event.wait(3):
            connection.auto_open = False
    thread = threading.Thread(target=keep_connection_open)
    thread.start()
    for step in ("start", "switch", "finish"):
        cluster.run_tally("credentials", "rotate-authority", step, "--lock-out-clients", check=True, quiet=True)
        copy_credentials(cluster, f"{work_directory}/after-{step}")
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 0, credential_directory=old_directory) == 0, 30), "a new connection is accepted")
    time.sleep(6)
    stop_event.set()
    thread.join()
    if IS_CONTROL:
        connection = cluster.open_connection("worker-0", "site/1", credential_directory=old_directory)
    actual = {"open_connection_sends": exchange_request(connection, "POST", "/v1/records", format_records(create_records(1, 2)), CSV_HEADERS)[0] == 200}
    log_step(actual)
    cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    saved_directory = f"{work_directory}/after-{'finish' if IS_CONTROL else 'switch'}"
    cluster.directory = f"{work_directory}/restored"
    result = cluster.run_tally("restore", "--archive", archive_directory, "--credentials", saved_directory, "--workers", "2", "--coordinators", "1")
    require_condition(result.returncode == 0 or not IS_CONTROL, "the restore with the current credentials failed")
    actual["restored_cluster_accepts"] = False
    if result.returncode == 0:
        options = "".join(f'jvm_options.{role} = ["-Xmx400m", "-XX:TieredStopAtLevel=1"]\n' for role in ("coordinator", "ledger", "worker"))
        write_file(f"{cluster.directory}/cluster.conf", read_file(f"{cluster.directory}/cluster.conf") + options)
        cluster.start_cluster()
        cluster.addresses["worker-0"] = ("127.0.0.1", 7404)
        require_condition(cluster.send_request("worker-0", "/health")[0] == 200, "the restored worker-0 does not answer")
        actual["restored_cluster_accepts"] = wait_until(lambda: post_usage(cluster, "site/1", 1, 2, credential_directory=old_directory) == 200, 10)
    return report_result(dict.fromkeys(actual, False), actual, not any(actual.values()))


run_isolated(run_case)
