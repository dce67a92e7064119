"""Every node is killed in mid-batch and loses its data directory. A restore, which is killed once, and the resends of a spool must bill
each acknowledged record once, and change no batch that a reader saw. The former cluster must publish nothing when it returns.

--control restarts the nodes on their directories instead."""
import json
import os
import shutil
import subprocess
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, report_result, require_condition, run_isolated, wait_until, write_file

FILE_RECORD_COUNT = 1000


def send_file(cluster, work_directory, file_index):
    """Returns once a site's spool has an acknowledgement for each record of a new file."""
    rows = "".join(f"{subscriber_id},{START_MILLIS},1,{file_index}\n" for subscriber_id in range(FILE_RECORD_COUNT))
    write_file(f"{work_directory}/input/{file_index}.csv", "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + rows)
    class_path = subprocess.run(["bin/build"], capture_output=True, text=True, check=True).stdout.strip() + "/*"
    receivers = [f"{host}:{port + 2}" for host, port in map(cluster.addresses.get, cluster.get_names("worker"))]
    subprocess.run(["java", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", class_path, "examples/agent/FileAgent.java",
                    "2", f"{work_directory}/input", f"{work_directory}/spool", *receivers], check=True, timeout=120)


def restore_cluster(work_directory, archive_directory):
    restored = Cluster(f"{work_directory}/restored", worker_count=2, coordinator_count=1)
    shutil.rmtree(restored.directory)
    restored.addresses = {name: ("127.0.0.1", port) for name, port in zip(restored.get_names(), (8000, 8002, 8004, 8007))}
    arguments = ("restore", "--archive", archive_directory, "--coordinators", "1", "--workers", "2", "--base-port", "8000")
    process = subprocess.Popen(restored.create_command(*arguments))
    require_condition(wait_until(lambda: os.path.exists(f"{restored.directory}/restore-incomplete/data"), 60, 0.001), "the restore wrote no data")
    process.kill()
    process.wait()
    require_condition("repeat 'tally restore'" in restored.start_cluster(check=False).stderr, "an incomplete restore was not refused")
    restored.run_tally(*arguments, check=True)
    require_condition("needs an empty directory" in restored.run_tally(*arguments).stderr, "a complete restore was overwritten")
    return restored


def read_batches(cluster, last_batch):
    return [json.loads(cluster.send_request("ledger-0", f"/v1/batches/{batch}")[1]) for batch in range(1, last_batch + 1)]


def read_visible_batch(cluster):
    return (cluster.read_rows("/v1/status") or [{}])[0].get("visible_batch", 0)


def run_case(work_directory):
    os.makedirs(f"{work_directory}/input")
    archive_directory = f"{work_directory}/archive"
    former = Cluster(work_directory, coordinator_count=1, configuration="batch_interval = 200ms\nsettings { checkpoint_interval_millis = 1000 }")
    former.start_cluster()
    former.post_records(format_records([(1, 1, 0, 1000, START_MILLIS, 1 << 55, 0)]))
    former.require_outcomes(1)
    former.run_tally("archive", "enable", archive_directory, check=True)
    send_file(former, work_directory, 0)
    former.run_tally("backup", check=True)
    send_file(former, work_directory, 1)
    former.require_outcomes(2 * FILE_RECORD_COUNT + 1)
    seen_batch = read_visible_batch(former)
    seen_batches, seen_rejects = read_batches(former, seen_batch), former.read_rows("/v1/rejects")
    former.kill_nodes("ledger-0")
    send_file(former, work_directory, 2)
    require_condition(wait_until(lambda: former.read_metric("coordinator-0", "planned_batch") > seen_batch, 60), "no further batch was planned")
    former.kill_nodes("coordinator-0", *former.get_names("worker"))

    current = former
    if not IS_CONTROL:
        former.copy_data(f"{work_directory}/returning")
        former.delete_data(*former.get_names())
        current = restore_cluster(work_directory, archive_directory)
    current.start_cluster()
    send_file(current, work_directory, 3)
    current.wait_for_outcomes(4 * FILE_RECORD_COUNT + 1)
    totals = [(row["record_count"], row["downlink_bytes"]) for row in current.read_rows("/v1/totals")]
    actual = {"totals": totals == [(4, 6)] * FILE_RECORD_COUNT, "batches": read_batches(current, seen_batch) == seen_batches,
              "rejects": current.read_rows("/v1/rejects") == seen_rejects}
    if not IS_CONTROL:
        former.restore_data(f"{work_directory}/returning")
        former.start_nodes(*former.get_names())
        actual["fenced"] = wait_until(lambda: "archive_fenced" in former.list_alarm_codes(), 60)
        time.sleep(2)
        actual["former_batch"] = former.get_leader_status()["published_batch"] == seen_batch
    return report_result(dict.fromkeys(actual, True), actual, all(actual.values()))


run_isolated(run_case)
