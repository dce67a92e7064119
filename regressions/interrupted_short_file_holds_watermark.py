"""send is killed within a file that spans less than the allowed lateness, and another site sends later records. The file then grows.
Its repetition must leave no late reject and no hold.

--control omits the first send."""
import subprocess
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, require_condition, run_isolated, wait_until, write_file

ROW_COUNT, CURRENT_ROW_COUNT = 3_000_000, 8


def run_case(work_directory):
    job = format_job_configuration(work_directory, "IntervalUsageJob", watermark_idle_timeout="PT1S", watermark_max_lag="PT1S")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration="batch_interval = 200ms\n" + job)
    cluster.start_cluster()
    path, row = f"{work_directory}/usage.csv", f"7,{START_MILLIS - 600_000},1\n"
    write_file(path, "subscriber,event_time,bytes\n" + row * ROW_COUNT)

    if not IS_CONTROL:
        with subprocess.Popen(cluster.create_command("send", path, "--assign-ids")) as process:
            wait_until(lambda: sum(cluster.read_metric(name, "ingest_records_total") for name in cluster.get_names("worker")) > 0, 120, 0.01)
            process.kill()
        for sequence in range(CURRENT_ROW_COUNT):
            cluster.post_records(f"site_id,stream_id,sequence,subscriber,event_time,bytes\n2,1,{sequence},7,{START_MILLIS},1\n")
            time.sleep(2)
        require_condition(cluster.read_audit_totals()["billed"] < ROW_COUNT, "the send was killed after its last row")
    write_file(path, "subscriber,event_time,bytes\n" + row * (ROW_COUNT + 1))
    cluster.run_tally("send", path, "--assign-ids", timeout=300, check=True)
    record_count = ROW_COUNT + 1 + (0 if IS_CONTROL else CURRENT_ROW_COUNT)
    cluster.require_outcomes(record_count, timeout=180)

    is_released = wait_until(lambda: "tally send" not in cluster.run_tally("time", "status", check=True, quiet=True).stdout, 20)
    expected = {"billed": record_count, "has_hold": False}
    actual = {"billed": cluster.read_audit_totals()["billed"], "has_hold": not is_released}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
