"""Opens three clusters and their archives as release 0.4.0 stored them, finalizes them, and continues to bill, credit, invoice and restore.

They hold a registered file, Parquet files, an invoice position, an appended field, a second keyed stage and events.
--write-archive, run from the root of a 0.4.0 checkout that has a copy of this directory, writes the sample."""
import os
import re
import shutil
import subprocess
import sys

from carrier_support import SIZE_OPTIONS, LocalCluster, parse_rows, read_total, sum_uplink_bytes, write_usage_file
from harness import USAGE_HEADER, Cluster, compile_jar, read_file, report_result, run_isolated, write_file

SAMPLE_PATH = "regressions/stored_archives_of_format_4.tar.gz"
# The metadata log holds each archive's absolute path. The script has its own mount namespace.
ROOT = "/mnt"
JOBS = {"periods": 'job = "period-totals"', "fields": 'job = "com.example.EvolvingJob"\njob_classpath = ["job.jar"]', "sessions": 'job = "session-totals"'}
SESSION_HEADER = USAGE_HEADER.strip() + ",session_id,session_start_date\n"


def create_cluster(name):
    configuration = f'{JOBS[name]}\nbatch_interval = 200ms\narchive = "{ROOT}/{name}/archive"'
    return Cluster(f"{ROOT}/{name}", coordinator_count=1, worker_count=2, partition_count=4, configuration=configuration)


def run_checked(cluster, *arguments):
    return cluster.run_tally(*arguments, check=True)


def send_file(cluster, *options):
    run_checked(cluster, "send", f"{ROOT}/periods/usage.csv", "--assign-ids", "--source-name", "january", "--publication-timeout=60s", *options)


def post_counter(cluster, sequence, counter_bytes):
    cluster.post_records(f"{SESSION_HEADER}1,1,{sequence},1000,2026-01-10T0{sequence}:00:00Z,{counter_bytes},0,a,2026-01-10\n")
    cluster.require_outcomes(sequence + 1)


def write_periods(cluster):
    write_usage_file(f"{ROOT}/periods/usage.csv", 100, 200)
    send_file(cluster)
    run_checked(cluster, "period", "close", "2026-01-01")
    cluster.post_records(f"{USAGE_HEADER}1,1,0,1,2026-01-11T00:00:00Z,7,0\n")
    cluster.require_outcomes(3)
    invoice = run_checked(cluster, "ledger", "export", "--period", "2026-01-01", "--adjustments-after-batch", "0")
    write_file(f"{ROOT}/periods/position.txt", re.search(r"--adjustments-after-batch (\S+)", invoice.stderr)[1])
    run_checked(cluster, "records", "export")


def continue_periods(cluster):
    send_file(cluster)
    repeated_total = read_total(cluster)
    write_usage_file(f"{ROOT}/periods/usage.csv", 100, 250)
    send_file(cluster, "--replace")
    run_checked(cluster, "period", "close", "2026-02-01")
    invoice = run_checked(cluster, "ledger", "export", "--period", "2026-02-01", "--adjustments-after-batch", read_file(f"{ROOT}/periods/position.txt"), "--uninvoiced-periods=none")
    return {"repeated_total": repeated_total, "invoiced": sum_uplink_bytes(invoice.stdout), "total": read_total(cluster)}


def write_fields(cluster):
    cluster.post_records("site_id,stream_id,sequence,account,amount\n1,1,0,5,10\n")
    cluster.require_outcomes(1)
    run_checked(cluster, "job", "upgrade", "--job-option", "evolved=true")
    write_file(f"{ROOT}/fields/usage.csv", "site_id,stream_id,sequence,account,amount,surcharge\n1,1,1,5,20,3\n1,1,2,5,40,4\n")
    run_checked(cluster, "send", f"{ROOT}/fields/usage.csv", "--publication-timeout=60s")
    run_checked(cluster, "records", "export")


def continue_fields(cluster):
    surcharges = [row["surcharge"] or "0" for row in parse_rows(run_checked(cluster, "records", "get", "5", "--format", "csv").stdout)]
    run_checked(cluster, "records", "reverse", "1", "1", "1")
    return {"surcharges": sorted(surcharges), "charges": [row["charge"] for row in cluster.read_rows("/v1/totals")]}


def write_sessions(cluster):
    for name, content in {"accounts": "subscriber_id,account_id\n1000,family\n", "allowances": "account_id,allowance_bytes\nfamily,5000\n"}.items():
        write_file(f"{ROOT}/sessions/{name}.csv", content)
        run_checked(cluster, "job", "load", name, f"{ROOT}/sessions/{name}.csv")
    post_counter(cluster, 0, 4500)


def continue_sessions(cluster):
    post_counter(cluster, 1, 6000)
    return {"total": read_total(cluster), "account_total": sum_uplink_bytes(run_checked(cluster, "ledger", "export", "--output-name", "accounts").stdout),
            "alerts": [row["threshold_percent"] for row in parse_rows(run_checked(cluster, "ledger", "export", "--output-name", "alerts").stdout)]}


def write_sample(work_directory):
    for name, write_state in {"periods": write_periods, "fields": write_fields, "sessions": write_sessions}.items():
        cluster = create_cluster(name)
        if name == "fields":
            shutil.copy(compile_jar(work_directory, "EvolvingJob"), f"{cluster.directory}/job.jar")
        cluster.start_cluster()
        run_checked(cluster, "backup")
        write_state(cluster)
        run_checked(cluster, "backup")
        cluster.stop_cluster()
    exclusions = [f"--exclude={pattern}" for pattern in (".lock", "compiler-directives.json", "reserve", "logs", "run", "admin.secret")]
    subprocess.run(["tar", "-czf", SAMPLE_PATH, "--numeric-owner", *exclusions, "-C", ROOT, *JOBS], check=True)
    return os.path.exists(SAMPLE_PATH)


def restore_periods():
    restored = LocalCluster(ROOT, "restored")
    run_checked(restored, "restore", "--archive", f"{ROOT}/periods/archive", *SIZE_OPTIONS)
    restored.start_cluster()
    total = read_total(restored)
    restored.stop_cluster()
    return total


def run_case(work_directory):
    subprocess.run(["mount", "--bind", work_directory, ROOT], check=True)
    if "--write-archive" in sys.argv:
        return write_sample(work_directory)
    subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", ROOT], check=True)
    actual = {"restored_total": restore_periods()}
    # The restore has claimed that archive.
    shutil.rmtree(f"{ROOT}/periods")
    subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", ROOT, "periods"], check=True)
    for name, continue_cluster in {"periods": continue_periods, "fields": continue_fields, "sessions": continue_sessions}.items():
        cluster = create_cluster(name)
        cluster.start_cluster()
        run_checked(cluster, "cluster", "finalize-upgrade")
        actual[name] = continue_cluster(cluster)
        run_checked(cluster, "archive", "verify")
        cluster.stop_cluster()
    expected = {"restored_total": 307, "periods": {"repeated_total": 307, "invoiced": 50, "total": 357}, "fields": {"surcharges": ["0", "3", "4"], "charges": [54]},
                "sessions": {"total": 6000, "account_total": 6000, "alerts": ["80", "100"]}}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
