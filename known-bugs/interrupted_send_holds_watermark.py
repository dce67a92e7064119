"""`tally send` is killed within a file, and never repeated. Its hold keeps the watermark at the file's time, beyond watermark_max_lag
(lowered to 5 s), while another site sends current records. The script then repeats the send, and logs the result, which does not change the verdict.

--control lets the send finish."""
import subprocess
import time

from harness import IS_CONTROL, START_MILLIS, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until, write_file
from time_support import WINDOW_HEADER, create_small_cluster, get_time_millis, read_time_status, sum_totals

ROW_COUNT, WAIT_SECONDS = 1_000_000, 66


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "WindowUsageJob", watermark_idle_timeout="PT2S", watermark_max_lag="PT5S"))
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    write_file(path, "subscriber,event_time,bytes\n" + f"7,{START_MILLIS - 600_000},1\n" * ROW_COUNT)
    with subprocess.Popen(cluster.create_command("send", path, "--assign-ids"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        if not IS_CONTROL:
            require_condition(wait_until(lambda: sum(cluster.read_metric(name, "ingest_records_total") for name in cluster.get_names("worker")) > 0, 60, 0.01), "nothing was sent")
            process.kill()
    sequences = iter(range(10_000))

    def is_watermark_current():
        cluster.post_records(f"{WINDOW_HEADER}2,1,{next(sequences)},8,{get_time_millis()},1\n")
        return (read_time_status(cluster).get("watermark_millis") or 0) > START_MILLIS

    is_current = wait_until(is_watermark_current, WAIT_SECONDS, 1)
    status = read_time_status(cluster)
    actual = f"watermark_lag_seconds={time.time() - (status.get('watermark_millis') or 0) / 1000:.0f} held_by={status.get('watermark_held_by')!r} alarms={cluster.list_alarm_codes()}"
    if not is_current:
        cluster.run_tally("send", path, "--assign-ids", check=True)
        has_advanced = wait_until(is_watermark_current, 20, 1)
        log_step(f"after the repeated send: has_advanced={has_advanced} billed_file_rows={sum_totals(cluster, 'record_count', '/v1/totals?subscriber=7')} rejects={cluster.count_reject_reasons()}")
    return report_result(f"the watermark advances within {WAIT_SECONDS} s", actual, is_current)


run_isolated(run_case)
