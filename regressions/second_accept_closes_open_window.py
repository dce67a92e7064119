"""All clocks start 30 days ahead, and are corrected with `tally time accept`. Hours later, they are 30 s ahead, and are corrected in the same way
while a window of one hour is open. The second accept must not close that window.

--control starts with the right time."""
import itertools

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until
from time_support import DAY_SECONDS, FakeClock, WINDOW_HEADER, create_small_cluster, get_time_millis, read_time_status


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "WindowUsageJob", size="PT1H", lateness="PT1M"))
    clock = FakeClock(work_directory, "shared", 0 if IS_CONTROL else 30 * DAY_SECONDS)
    clock.start_nodes(cluster)
    sequences = itertools.count()

    def send_record():
        sequence = next(sequences)
        cluster.post_records(f"{WINDOW_HEADER}1,1,{sequence},7,{clock.get_time_millis()},100\n")
        cluster.require_outcomes(sequence + 1)

    def advance_watermark():
        def is_current():
            send_record()
            return abs((read_time_status(cluster).get("watermark_millis") or 0) - clock.get_time_millis()) < 5000
        require_condition(wait_until(is_current, 30), "the watermark did not advance within timeout=30 s")

    def accept_offset(offset_seconds):
        clock.set_offset(offset_seconds)
        require_condition(wait_until(lambda: abs(read_time_status(cluster).get("clock_millis", 0) - clock.get_time_millis()) < 2000, 20), "the clock did not change")
        cluster.run_tally("time", "accept", check=True)

    advance_watermark()
    accept_offset(0)
    # This replaces waiting for about two hours, until the middle of a window.
    later_seconds = 9000 - get_time_millis() // 1000 % 3600
    accept_offset(later_seconds + 30)
    advance_watermark()
    require_condition(not cluster.count_reject_reasons(), "a record was rejected before the last accept")
    accept_offset(later_seconds)
    for _ in range(5):
        send_record()
    log_step(f"alarms={cluster.list_alarm_codes()}")
    return report_result({}, cluster.count_reject_reasons(), not cluster.count_reject_reasons())


run_isolated(run_case)
