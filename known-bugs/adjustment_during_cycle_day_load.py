"""`job load cycle_days` adds a subscriber whose first record, an adjustment of a closed period, is planned but not visible.

--control lets the record become visible before the load."""
import signal
import subprocess
import time

from harness import IS_CONTROL, Cluster, format_records, report_result, run_isolated, wait_until, write_file


def run_case(work_directory):
    cluster = Cluster(work_directory, configuration="job = period-totals")
    workers, path = cluster.get_names("worker"), f"{work_directory}/days.csv"
    cluster.start_cluster()
    write_file(path, "subscriber_id,cycle_day\n200,15\n")
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    cluster.post_records(format_records([(1, 1, 0, 100, "2026-01-20T00:00:00Z", 1, 1)]))
    cluster.require_outcomes(1)
    cluster.kill_nodes("ledger-0")
    cluster.post_records(format_records([(1, 1, 1, 200, "2026-01-20T00:00:00Z", 10, 10)]))
    time.sleep(3)
    if not IS_CONTROL:
        cluster.signal_nodes(signal.SIGSTOP, *workers)
    cluster.start_nodes("ledger-0")
    cluster.require_outcomes(2 if IS_CONTROL else 1)
    load = subprocess.Popen(cluster.create_command("job", "load", "cycle_days", path))
    wait_until(lambda: load.poll() is not None, 6)
    cluster.signal_nodes(signal.SIGCONT, *workers)
    exit_code = load.wait(90)
    cluster.post_records(format_records([(1, 1, 2, 200, "2026-01-20T00:00:00Z", 10, 10)]))
    cluster.require_outcomes(3)
    periods = {row["billing_period"]: row["record_count"] for row in cluster.read_rows("/v1/totals") if row["subscriber_id"] == "200"}
    return report_result("both records of 2026-01-20 are in one period", f"load_exit_code={exit_code} records_by_period={periods}", len(periods) == 1)


run_isolated(run_case)
