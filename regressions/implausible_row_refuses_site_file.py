"""A job with windows has min_event_time=2020-01-01. A site sends an ordered file of two streams with its own credential. One row has the time of
a reset clock, 2010-01-01. That row must be rejected as implausible_time and the others billed, but `send` refuses the whole file as unordered.

--control gives that row the time 2000-01-01."""
import json
import subprocess

from harness import Cluster, IS_CONTROL, START_MILLIS, compile_jar, report_result, require_condition, run_isolated, wait_until, write_file
from time_support import WINDOW_HEADER

RESET_MILLIS = 946_684_800_000 if IS_CONTROL else 1_262_304_000_000


def read_audit_totals(cluster):
    result = cluster.run_tally("audit", "reconcile", "--format", "jsonl", quiet=True)
    return json.loads(result.stdout.splitlines()[0]) if result.returncode == 0 else {}


def run_case(work_directory):
    cluster = Cluster(work_directory)
    cluster.directory = f"{work_directory}/admin"
    cluster.run_tally("cluster", "init", "--hosts", "127.0.0.2", "--workers=2", "--coordinators=1", "--ledger-shards=1", "--partitions=6", "--batch-interval=200ms",
                      "--job=com.example.WindowUsageJob", f"--job-jar={compile_jar(work_directory, 'WindowUsageJob')}", "--job-option=min_event_time=2020-01-01",
                      check=True, quiet=True)
    cluster.run_tally("credentials", "issue", "--site", "1", check=True, quiet=True)
    configuration_path = f"{cluster.directory}/cluster.conf"
    with open(configuration_path, "a") as file:
        file.writelines(f'jvm_options.{role} = ["-Xmx400m", "-XX:TieredStopAtLevel=1"]\n' for role in ("coordinator", "ledger", "worker"))
    for name in ("coordinator-0", "ledger-0", "worker-0", "worker-1"):
        subprocess.Popen(["bin/tally", "node", "--config", configuration_path, "--name", name], stderr=subprocess.DEVNULL)
    path = f"{work_directory}/usage.csv"
    write_file(path, WINDOW_HEADER + "".join(f"1,{stream_id},{index},7,{RESET_MILLIS if (stream_id, index) == (1, 50) else START_MILLIS + index},1\n"
                                             for stream_id in (1, 2) for index in range(100)))
    require_condition(wait_until(lambda: read_audit_totals(cluster), 90), "the cluster did not start")
    cluster.run_tally("send", path, "--credential", f"{cluster.directory}/credentials/site/1.pem")
    totals = read_audit_totals(cluster)
    expected = {"billed": 199, "rejected": 1}
    actual = {name: totals[name] for name in expected}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
