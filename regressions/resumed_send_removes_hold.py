"""send --assign-ids is killed after the first rows of a file are billed. Its repetition skips those rows, and must remove the same watermark hold.

--control omits the first send."""
import subprocess

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, require_condition, run_isolated, wait_until, write_file

ROW_COUNT = 3_000_000


def has_hold(cluster):
    return "tally send" in cluster.run_tally("time", "status", check=True, quiet=True).stdout


def run_case(work_directory):
    job = format_job_configuration(work_directory, "IntervalUsageJob")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration="batch_interval = 200ms\n" + job)
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    write_file(path, "subscriber,event_time,bytes\n" + "".join(f"7,{START_MILLIS - (ROW_COUNT - index) // 5},1\n" for index in range(ROW_COUNT)))
    if not IS_CONTROL:
        with subprocess.Popen(cluster.create_command("send", path, "--assign-ids")) as process:
            wait_until(lambda: sum(cluster.read_metric(name, "ingest_records_total") for name in cluster.get_names("worker")) > ROW_COUNT // 10, 120, 0.01)
            process.kill()
        cluster.require_outcomes(1)
        require_condition(has_hold(cluster), "the killed send left no hold")

    cluster.run_tally("send", path, "--assign-ids", timeout=300, check=True)
    cluster.require_outcomes(ROW_COUNT, timeout=180)
    expected = {"billed": ROW_COUNT, "has_hold": False}
    actual = {"billed": cluster.read_audit_totals()["billed"], "has_hold": not wait_until(lambda: not has_hold(cluster), 20)}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
