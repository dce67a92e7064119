"""A file in random time order gets late rejects if send reaches only the workers, or outlasts watermark_max_lag.

--control reaches the leader, and keeps the default lag."""
import os
import random
import subprocess

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, read_file, report_result, run_isolated, write_file

ROW_COUNT = 3_000_000


def count_rejects(work_directory, path, coordinator_host="127.0.1.1", **job_options):
    os.mkdir(work_directory)
    job = format_job_configuration(work_directory, "IntervalUsageJob", **job_options)
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration="batch_interval = 200ms\n" + job)
    cluster.start_cluster()
    write_file(f"{work_directory}/cluster.conf", read_file(f"{cluster.directory}/cluster.conf").replace("127.0.1.1", coordinator_host))
    subprocess.run(["bin/tally", "send", path, "--directory", work_directory], check=True)
    cluster.require_outcomes(ROW_COUNT, timeout=180)
    reject_count = cluster.read_audit_totals()["rejected"]
    cluster.kill_nodes(*cluster.get_names())
    return reject_count


def run_case(work_directory):
    path = f"{work_directory}/usage.csv"
    write_file(path, "site_id,stream_id,sequence,subscriber,event_time,bytes\n" + "".join(
        f"1,1,{sequence},7,{START_MILLIS - random.randrange(600_000)},1\n" for sequence in range(ROW_COUNT)))
    variants = [{}] if IS_CONTROL else [{"coordinator_host": "127.0.1.9"}, {"watermark_max_lag": "PT1S"}]
    counts = [count_rejects(f"{work_directory}/{index}", path, **variant) for index, variant in enumerate(variants)]
    return report_result("no reject", f"rejected={counts}", not any(counts))


run_isolated(run_case)
