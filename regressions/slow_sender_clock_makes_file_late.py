"""A site sends one large file with its own credential, which cannot log a hold. The file has two streams of the last hour, each in time
order. The site's clock is two hours behind, so `send` takes every row for future, does not sort them, and the first stream makes the second late.

--control runs `send` with the right time."""
import json
import os
import subprocess

from harness import Cluster, IS_CONTROL, START_MILLIS, compile_jar, log_step, report_result, require_condition, run_isolated, wait_until, write_file
from time_support import FakeClock, WINDOW_HEADER

HOST, STREAM_ROW_COUNT, HOUR_MILLIS = "127.0.0.2", 1_000_000, 3_600_000


def read_audit_totals(cluster):
    result = cluster.run_tally("audit", "reconcile", "--format", "jsonl", quiet=True)
    return json.loads(result.stdout.splitlines()[0]) if result.returncode == 0 else {}


def run_case(work_directory):
    cluster = Cluster(work_directory)
    cluster.directory = f"{work_directory}/admin"
    cluster.run_tally("cluster", "init", "--hosts", HOST, "--workers=2", "--coordinators=1", "--ledger-shards=1", "--partitions=6", "--batch-interval=200ms",
                      "--job=com.example.WindowUsageJob", f"--job-jar={compile_jar(work_directory, 'WindowUsageJob')}", "--job-option=size=PT1M", "--job-option=lateness=PT1M",
                      check=True, quiet=True)
    cluster.run_tally("credentials", "issue", "--site", "1", check=True, quiet=True)
    configuration_path = f"{cluster.directory}/cluster.conf"
    with open(configuration_path, "a") as file:
        file.writelines(f'jvm_options.{role} = ["-Xmx400m", "-XX:TieredStopAtLevel=1"]\n' for role in ("coordinator", "ledger", "worker"))
    for name in ("coordinator-0", "ledger-0", "worker-0", "worker-1"):
        subprocess.Popen(["bin/tally", "node", "--config", configuration_path, "--name", name], stderr=subprocess.DEVNULL)
    path = f"{work_directory}/usage.csv"
    write_file(path, WINDOW_HEADER + "".join(f"1,{stream_id},{index},7,{START_MILLIS - HOUR_MILLIS + index * HOUR_MILLIS // STREAM_ROW_COUNT},1\n"
                                             for stream_id in (1, 2) for index in range(STREAM_ROW_COUNT)))
    require_condition(wait_until(lambda: read_audit_totals(cluster), 90), "the cluster did not start")
    result = subprocess.run(cluster.create_command("send", path, "--credential", f"{cluster.directory}/credentials/site/1.pem"), capture_output=True, text=True, timeout=90,
                            env=os.environ | FakeClock(work_directory, "site", 0 if IS_CONTROL else -7200).get_environment())
    log_step(f"tally send: exit_code={result.returncode} {result.stdout}{result.stderr[-300:]}")
    totals = read_audit_totals(cluster)
    require_condition(result.returncode == 3 or totals.get("received"), "nothing was sent")
    return report_result("rejected=0", totals, totals["rejected"] == 0)


run_isolated(run_case)
