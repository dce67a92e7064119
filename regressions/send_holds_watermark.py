"""A file in random time order gets no late reject. If send reaches only the workers, it sends nothing. Its hold outlasts
watermark_max_lag, and also the end of its process and of the leader's.

--control reaches the leader, and keeps the default lag."""
import os
import random
import subprocess
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, read_file, report_result, require_condition, run_isolated, wait_until, write_file

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
ROW_COUNT, CURRENT_ROW_COUNT = 3_000_000, 20


def send_without_leader(cluster, work_directory, path):
    write_file(f"{work_directory}/cluster.conf", read_file(f"{cluster.directory}/cluster.conf").replace("127.0.1.1", "127.0.1.9"))
    result = subprocess.run(["bin/tally", "send", path, "--directory", work_directory, "--timeout", "5s"], capture_output=True, text=True)
    require_condition(result.returncode != 0 and "nothing was sent" in result.stderr, f"send was not refused: {result}")


def interrupt_send(cluster, _, path):
    with subprocess.Popen(cluster.create_command("send", path)) as process:
        wait_until(lambda: "tally send" in cluster.run_tally("time", "status", quiet=True).stdout, 60)
        cluster.wait_for_outcomes(1)
        process.kill()
    cluster.kill_nodes("coordinator-0")
    cluster.start_cluster()
    for sequence in range(CURRENT_ROW_COUNT):
        cluster.post_records(f"{HEADER}2,1,{sequence},7,{START_MILLIS},1\n")
        time.sleep(1)
    cluster.run_tally("time", "status")
    return CURRENT_ROW_COUNT


def count_rejects(work_directory, path, first_attempt=None, **job_options):
    os.mkdir(work_directory)
    job = format_job_configuration(work_directory, "IntervalUsageJob", **job_options)
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration="batch_interval = 200ms\n" + job)
    cluster.start_cluster()
    other_row_count = first_attempt and first_attempt(cluster, work_directory, path) or 0
    cluster.run_tally("send", path, timeout=300, check=True)
    cluster.require_outcomes(ROW_COUNT + other_row_count, timeout=180)
    require_condition("tally send" not in cluster.run_tally("time", "status").stdout, "the hold outlasts a complete send")
    reject_count = cluster.read_audit_totals()["rejected"]
    cluster.kill_nodes(*cluster.get_names())
    return reject_count


def run_case(work_directory):
    path = f"{work_directory}/usage.csv"
    write_file(path, HEADER + "".join(
        f"1,1,{sequence},7,{START_MILLIS - random.randrange(600_000)},1\n" for sequence in range(ROW_COUNT)))
    variants = [{}] if IS_CONTROL else [
        {"first_attempt": send_without_leader},
        {"watermark_max_lag": "PT1S"},
        {"first_attempt": interrupt_send, "watermark_max_lag": "PT1S", "watermark_idle_timeout": "PT1S"}]
    counts = [count_rejects(f"{work_directory}/{index}", path, **variant) for index, variant in enumerate(variants)]
    return report_result("no reject", f"rejected={counts}", not any(counts))


run_isolated(run_case)
