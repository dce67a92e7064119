"""An update is acknowledged, but not yet planned, when sessions_closed_through evicts its session. It must be billed.

--control waits for the update's batch before the upgrade."""
from harness import Cluster, IS_CONTROL, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes,session_id,session_start_date\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration='job = "session-totals"\nbatch_interval = 8s')
    cluster.start_cluster()
    cluster.post_records(HEADER + "1,1,0,1000,2025-12-30T00:00:00Z,100,0,a,2025-12-30\n")
    cluster.require_outcomes(1)
    cluster.post_records(HEADER + "1,1,1,1000,2025-12-30T01:00:00Z,300,0,a,2025-12-30\n")
    if IS_CONTROL:
        cluster.require_outcomes(2)
    cluster.run_tally("job", "upgrade", "--job-option", "require_session_start_date=true", "--job-option", "sessions_closed_through=2025-12-30", check=True)
    cluster.require_outcomes(2)
    expected = ([300], {})
    actual = ([row["uplink_bytes"] for row in cluster.read_rows("/v1/totals")], cluster.count_reject_reasons())
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
