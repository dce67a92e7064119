"""After a ledger outage has filled the workers' disks, publication frees their logs and input resumes without an operator.

The backlog adds keys, so its checkpoints exceed the space that the workers reserved. --control sends the same records without the outage.
--few-keys keeps the outage, uses 1,000 keys, and passes too."""
import os
import random
import shutil
import subprocess
import sys

from harness import Cluster, IS_CONTROL, START_MILLIS, create_records, format_records, log_step, read_file, report_result, require_condition, run_isolated, wait_until

DISK_MIB, KEY_COUNT, REQUEST_RECORD_COUNT, REQUEST_COUNT = 192, 1000 if "--few-keys" in sys.argv else 1_300_000, 20_000, 200


def format_request(request_index):
    generator, first_sequence = random.Random(request_index), request_index * REQUEST_RECORD_COUNT
    return format_records((2, 1, sequence, 10**14 + sequence % KEY_COUNT * 7_919_000_003 % 10**14, START_MILLIS, generator.getrandbits(48), generator.getrandbits(48))
                          for sequence in range(first_sequence, first_sequence + REQUEST_RECORD_COUNT))


def run_case(work_directory):
    # The log files are scaled down with the disk.
    cluster = Cluster(work_directory, partition_count=24, configuration='cluster_id = "for-tests-known"\nsettings.log_file_bytes = 1048576')
    workers = cluster.get_names("worker")
    # Workers on loopback count as one host, so they share one disk.
    os.makedirs(disk_directory := f"{work_directory}/disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", disk_directory], check=True)
    for name in workers:
        for directory in (f"{disk_directory}/{name}", f"{cluster.directory}/data/{name}"):
            os.makedirs(directory, 0o700)
        subprocess.run(["mount", "--bind", f"{disk_directory}/{name}", f"{cluster.directory}/data/{name}"], check=True)

    def log_status():
        status = cluster.get_leader_status()
        free_mib = shutil.disk_usage(disk_directory).free >> 20
        sizes = {kind: int(cluster.read_metric("worker-0", f"{kind}_log_bytes")) >> 20 for kind in ("block", "checkpoint")}
        log_step(f"free_mib={free_mib} log_mib={sizes} published_batch={status.get('published_batch')} lineage_batch_count={status.get('lineage_batch_count')} {cluster.list_alarm_codes()}")

    def restart_exited_workers():
        for name in workers:
            try:
                process_id, status = os.waitpid(int(read_file(f"{cluster.directory}/run/{name}.pid")), os.WNOHANG)
            except ChildProcessError:
                process_id, status = -1, 0
            if process_id:
                log_step(f"{name} exited with exit_code={status >> 8}")
                cluster.run_tally("cluster", "start", "--node", name, timeout=15, quiet=True)

    def is_acknowledged(body, timeout):
        return wait_until(lambda: restart_exited_workers() or cluster.send_request(random.choice(workers), "/v1/records", body, timeout=20)[0] == 200, timeout)

    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    if not IS_CONTROL:
        cluster.kill_nodes("ledger-0")
    request_count = 0
    while request_count < REQUEST_COUNT and is_acknowledged(format_request(request_count), 90 if IS_CONTROL else 5):
        request_count += 1
        if request_count % 40 == 0:
            log_status()
    log_step(f"request_count={request_count} are acknowledged")
    log_status()
    if not IS_CONTROL:
        require_condition(request_count < REQUEST_COUNT, "the workers' disks did not fill")
        cluster.start_nodes("ledger-0")
    record_count = 100 + request_count * REQUEST_RECORD_COUNT
    require_condition(wait_until(lambda: restart_exited_workers() or cluster.wait_for_outcomes(record_count, 1), 120), "the backlog was not published")
    for _ in range(8):
        is_resumed = is_acknowledged(format_records(create_records(100, 200)), 15)
        log_status()
        if is_resumed:
            break
    cluster.run_tally("cluster", "status")
    return report_result("input is acknowledged within 120 s of the backlog's publication", f"is_resumed={is_resumed}", is_resumed)


run_isolated(run_case)
