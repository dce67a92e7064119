"""Every node of a new cluster starts with a clock that is two days behind. Current records are rejected, under the alarm
site_clocks_ahead. The script then runs the recovery of docs/time.md, and logs its result, which does not change the verdict.

--control starts with the right time."""
from harness import IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from time_support import DAY_SECONDS, FakeClock, correct_rejects, create_small_cluster, sum_totals

RECORD_COUNT, SITE_COUNT = 20, 5


def run_case(work_directory):
    cluster = create_small_cluster(work_directory)
    clock = FakeClock(work_directory, "shared", 0 if IS_CONTROL else -2 * DAY_SECONDS)
    clock.start_nodes(cluster)
    for site_id in range(1, SITE_COUNT + 1):
        cluster.post_records(format_records(create_records(0, RECORD_COUNT, site_id)))
    cluster.wait_for_outcomes(RECORD_COUNT * SITE_COUNT, 20)
    reasons = cluster.count_reject_reasons()
    wait_until(lambda: not reasons or any("clock" in code for code in cluster.list_alarm_codes()), 8)
    actual = f"billed={sum_totals(cluster, 'record_count')} rejects={reasons} alarms={cluster.list_alarm_codes()}"
    if reasons:
        clock.set_offset(0)
        require_condition(wait_until(lambda: "clock_jump" in cluster.list_alarm_codes(), 20), "no alarm clock_jump within timeout=20 s")
        cluster.run_tally("time", "accept", check=True)
        correct_rejects(cluster, work_directory)
        log_step(f"after the recovery: billed={sum_totals(cluster, 'record_count')} rejects={cluster.count_reject_reasons()}")
    return report_result("no valid record is rejected; input is billed, or waits with an alarm", actual, not reasons)


run_isolated(run_case)
