"""A burst of keys raises state_memory_full, and input then stops. Long after every key's time to live, the state is still kept and
the alarm is still raised, because only a batch evicts keys and an idle cluster plans none.

--control sends five records a second to one other key meanwhile, and the alarm ends."""
import time

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until
from time_support import create_small_cluster

HEADER, RESTART_SECONDS, FRAME_RECORD_COUNT = "site_id,stream_id,sequence,session\n", 30, 10_000


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "ExpiringSessionJob", restart_after=f"PT{RESTART_SECONDS}S"), partition_count=48)
    cluster.start_cluster()
    session_count = 0
    while "state_memory_full" not in cluster.list_alarm_codes():
        require_condition(session_count < 400_000, f"no alarm state_memory_full at session_count={session_count}")
        cluster.post_records(HEADER + "".join(f"1,1,{session},{session}\n" for session in range(session_count, session_count + FRAME_RECORD_COUNT)))
        session_count += FRAME_RECORD_COUNT
        cluster.require_outcomes(session_count)
    log_step(f"session_count={session_count} state_bytes={cluster.read_metric('coordinator-0', 'state_bytes'):.0f}")
    sequences, start_time = iter(range(10_000)), time.monotonic()

    def has_alarm_ended():
        if IS_CONTROL:
            cluster.post_records(f"{HEADER}2,1,{next(sequences)},-1\n")
        return "state_memory_full" not in cluster.list_alarm_codes()

    has_ended = wait_until(has_alarm_ended, 2 * RESTART_SECONDS + 5, 0.2)
    return report_result("state_memory_full ends once the keys have expired", f"after {time.monotonic() - start_time:.0f} s: alarms={cluster.list_alarm_codes()} "
                         f"state_bytes={cluster.read_metric('coordinator-0', 'state_bytes'):.0f} billed={cluster.read_audit_totals()['billed']}", has_ended)


run_isolated(run_case)
