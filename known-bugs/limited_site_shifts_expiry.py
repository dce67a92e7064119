"""Site 9 waits a minute for its limit on new streams. Site 1's idle session continues meanwhile, instead of restarting.

--control has no such limit."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,session\n"
STREAM_COUNT, IDLE_SECONDS = 60, 20


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "SessionJob", restart_after="PT5S", watermark_max_lag="PT30S")
    limit = "" if IS_CONTROL else f"settings.max_site_openings_per_hour = {STREAM_COUNT}\n"
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=limit + configuration)
    cluster.start_cluster()
    cluster.post_records(f"{HEADER}1,1,0,1\n")
    cluster.post_records(HEADER + "".join(f"9,{stream_id},0,9\n" for stream_id in range(1, STREAM_COUNT + 1)), names=["worker-0"])
    limited_body = f"{HEADER}9,{STREAM_COUNT + 1},0,9\n"
    for _ in range(IDLE_SECONDS):
        cluster.send_request("worker-0", "/v1/records", limited_body)
        time.sleep(1)
    cluster.post_records(f"{HEADER}1,1,1,1\n")
    cluster.post_records(limited_body, names=["worker-0"])
    cluster.require_outcomes(STREAM_COUNT + 3)
    record_counts = {row["session"]: row["record_count"] for row in cluster.read_rows("/v1/totals")}
    expected_counts = {1: 1, 9: STREAM_COUNT + 1}
    return report_result(expected_counts, record_counts, record_counts == expected_counts)


run_isolated(run_case)
