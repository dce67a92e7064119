"""Six senders post new sessions to a session-totals cluster, 2,500 in each request, without any fault. No worker may exit with OutOfMemoryError:
the cluster must bill every record, or defer the rest with the alarm partition_too_large.

--control sends as many records for 50,000 sessions."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, START_MILLIS, Cluster, log_step, read_file, report_result, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes,session_id,session_start_date\n"
REQUEST_COUNT, ROW_COUNT = 600, 2500


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, partition_count=6, configuration='job = "session-totals"\n')
    cluster.start_cluster()
    unacknowledged_indexes = set(range(REQUEST_COUNT))
    start_date = time.strftime("%Y-%m-%d", time.gmtime(START_MILLIS / 1000))

    def list_failed_workers():
        return [name for name in cluster.get_names("worker") if "OutOfMemoryError" in read_file(f"{cluster.directory}/logs/{name}.log")]

    def is_fully_billed():
        return cluster.read_audit_totals().get("billed") == REQUEST_COUNT * ROW_COUNT

    def is_billed_or_deferred():
        return is_fully_billed() or "partition_too_large" in cluster.list_alarm_codes()

    def post_request(request_index, timeout=60):
        key_index = request_index % 20 if IS_CONTROL else request_index
        body = HEADER + "".join(f"{request_index},1,{index},{key_index * ROW_COUNT + index},{START_MILLIS},1,1,s{key_index}-{index},{start_date}\n" for index in range(ROW_COUNT))
        if wait_until(lambda: list_failed_workers() or cluster.send_request("worker-0", "/v1/records", body, timeout=30)[0] == 200, timeout):
            unacknowledged_indexes.discard(request_index)

    def resend_next_request():
        if unacknowledged_indexes:
            post_request(min(unacknowledged_indexes), timeout=0)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(post_request, range(REQUEST_COUNT)))
    log_step(f"unacknowledged_indexes={sorted(unacknowledged_indexes)}")
    wait_until(lambda: resend_next_request() or list_failed_workers() or is_fully_billed(), 60)
    has_outcome = wait_until(lambda: resend_next_request() or list_failed_workers() or is_billed_or_deferred(), 240)
    log_step(cluster.read_audit_totals(), f"state_bytes={cluster.read_metric('coordinator-0', 'state_bytes')}", f"alarms={cluster.list_alarm_codes()}",
             f"spills={[cluster.read_metric(name, 'state_spills_total') for name in cluster.get_names('worker')]}",
             f"batch_sizes={[batch['record_count'] for batch in cluster.get_leader_status().get('batches', [])]}")
    for name in list_failed_workers():
        log_step(name, *read_file(f"{cluster.directory}/logs/{name}.log").partition("OutOfMemoryError")[2].splitlines()[2:7])
    is_complete = has_outcome and not list_failed_workers()
    return report_result("no worker exits, and all input is billed or deferred", f"failed_workers={list_failed_workers()} is_complete={is_complete}", is_complete)


run_isolated(run_case)
