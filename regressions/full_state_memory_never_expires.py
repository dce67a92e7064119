"""A burst of keys causes state_memory_full. Input must still be accepted.

--control sends only the first frame."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated, wait_until

RESTART_SECONDS, FRAME_RECORD_COUNT = 60, 5_000


def format_sessions(sessions):
    return "site_id,stream_id,sequence,session\n" + "".join(f"1,1,{session},{session}\n" for session in sessions)


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=48,
                      configuration=format_job_configuration(work_directory, "SessionJob", restart_after=f"PT{RESTART_SECONDS}S"))
    cluster.start_cluster()
    session_count = 0
    for _ in range(1 if IS_CONTROL else 30):
        if "state_memory_full" in cluster.list_alarm_codes():
            break
        if cluster.send_request("worker-0", "/v1/records", format_sessions(range(session_count, session_count + FRAME_RECORD_COUNT)))[0] == 200:
            session_count += FRAME_RECORD_COUNT
            cluster.wait_for_outcomes(session_count, 10)
        time.sleep(0.5)
    is_accepted = wait_until(lambda: cluster.send_request("worker-0", "/v1/records", format_sessions([session_count]))[0] == 200, RESTART_SECONDS + 70, 1)
    return report_result("accepted=True", f"accepted={is_accepted} session_count={session_count} alarms={cluster.list_alarm_codes()}", is_accepted)


run_isolated(run_case)
