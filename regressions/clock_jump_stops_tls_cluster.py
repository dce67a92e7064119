"""If the coordinators' clocks jump, an alarm is raised and batches continue, also with TLS and after a restart of the ledger node.

The clocks jump back by 40 days. --control jumps back by 20 days, which is within the validity of the new certificates. Needs libfaketime."""
import glob
import json
import os

from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until, write_file
from stress_support import StressCluster

ALARM_TEXT = "Plan time has reached"


def is_alarm_served(cluster: StressCluster) -> bool:
    """Opens a new TLS connection to each coordinator."""
    return any(ALARM_TEXT in cluster.send_as("monitor/default", name, "GET", "/v1/status")[1] for name in cluster.get_names("coordinator"))


def read_status_output(cluster: StressCluster) -> str:
    """Repeats `cluster status` only after a query's timeout, which includes the command's own wait for a CPU."""
    outputs = []

    def has_result() -> bool:
        outputs.append(cluster.run_tally("cluster", "status").stdout)
        return ALARM_TEXT in outputs[-1] or "no response within" not in outputs[-1]
    wait_until(has_result, 120)
    return outputs[-1]


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True)
    write_file(clock_path := f"{work_directory}/clock", "+0")
    clock_environment = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": clock_path, "FAKETIME_CACHE_DURATION": "1",
                         "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    os.environ.update(clock_environment)
    cluster.start_nodes(*cluster.get_names("coordinator"))
    for name in clock_environment:
        del os.environ[name]
    cluster.start_cluster()

    def send_records(first_sequence):
        write_file(path := f"{work_directory}/records-{first_sequence}.csv", format_records(create_records(first_sequence, first_sequence + 100)))
        cluster.run_tally("send", path, timeout=20)

    def count_billed_records():
        result = cluster.run_tally("audit", "reconcile", "--json", quiet=True)
        return json.loads(result.stdout)["rows"][0]["billed"] if result.stdout.strip() else None

    send_records(0)
    require_condition(wait_until(lambda: count_billed_records() == 100, 30), "the first records are not billed")
    write_file(clock_path, "-20d" if IS_CONTROL else "-40d")
    has_alarm = wait_until(lambda: is_alarm_served(cluster), 20)
    is_alarm_printed = ALARM_TEXT in read_status_output(cluster)
    cluster.kill_nodes("ledger-0")
    cluster.start_nodes("ledger-0")
    send_records(100)
    is_billed = wait_until(lambda: count_billed_records() == 200, 30)
    cluster.run_tally("cluster", "status")
    write_file(clock_path, "+0")
    is_recovered = wait_until(lambda: count_billed_records() == 200, 30)
    actual = {"has_alarm": has_alarm, "is_alarm_printed": is_alarm_printed, "is_billed": is_billed, "is_billed_after_correction": is_recovered}
    return report_result(dict.fromkeys(actual, True), actual, all(actual.values()))


run_isolated(run_case)
