"""Site 9 waits a minute, beyond watermark_max_lag, for its limit on new streams. Site 1's session is idle meanwhile.

By event time, only site 1's session restarts. By plan time neither does, although site 1 also uses the waiting site's key.
--control has no such limit."""
import os
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,session,event_time\n"
STREAM_COUNT, IDLE_SECONDS = 60, 20


def count_records(work_directory, clock, max_lag, shares_key):
    os.mkdir(work_directory)
    configuration = format_job_configuration(work_directory, "SessionCountJob", clock=clock, watermark_max_lag=max_lag)
    limit = "" if IS_CONTROL else f"settings.max_site_openings_per_hour = {STREAM_COUNT}\n"
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=limit + configuration)
    cluster.start_cluster()
    cluster.post_records(f"{HEADER}1,1,0,1,{START_MILLIS}\n")
    cluster.post_records(HEADER + "".join(f"9,{stream_id},0,9,{START_MILLIS}\n" for stream_id in range(1, STREAM_COUNT + 1)), names=["worker-0"])
    limited_body = f"{HEADER}9,{STREAM_COUNT + 1},0,9,{START_MILLIS}\n"
    for _ in range(IDLE_SECONDS):
        cluster.send_request("worker-0", "/v1/records", limited_body)
        time.sleep(1)
    cluster.post_records(f"{HEADER}1,1,1,1,{START_MILLIS + 1000 * IDLE_SECONDS}\n" + (f"1,1,2,9,{START_MILLIS}\n" if shares_key else ""))
    cluster.post_records(limited_body, names=["worker-0"])
    cluster.require_outcomes(STREAM_COUNT + 3 + shares_key)
    record_counts = {row["session"]: row["record_count"] for row in cluster.read_rows("/v1/totals")}
    cluster.kill_nodes(*cluster.get_names())
    return record_counts


def run_case(work_directory):
    expected_counts = [{1: 1, 9: STREAM_COUNT + 1}, {1: 1, 9: 1} if IS_CONTROL else {1: 2, 9: STREAM_COUNT + 2}]
    record_counts = [count_records(f"{work_directory}/event", "event", "PT30S", shares_key=False),
                     count_records(f"{work_directory}/plan", "plan", "PT3S", shares_key=True)]
    return report_result(expected_counts, record_counts, record_counts == expected_counts)


run_isolated(run_case)
