"""At feature level 4, a session-totals cluster with the state of release 0.4 accepts a session that starts in eight days. `max_future_time` is then lowered, and the upgrade is finalized.

`check_sessions_from` must refuse a date before that session, or else bill its counter once. --control finalizes the upgrade before the session is sent."""
import datetime
import subprocess

from harness import IS_CONTROL, Cluster, report_result, run_isolated
from public_support import sum_totals

HEADER = "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes,rating_group,session_id,session_start_date\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, configuration='job = "session-totals"\nbatch_interval = 200ms')
    for name in cluster.get_names():
        subprocess.Popen(["bin/tally", "node", "--config", f"{cluster.directory}/cluster.conf", "--name", name])
    today = datetime.datetime.now(datetime.timezone.utc).date()
    start_date = today + datetime.timedelta(days=8)
    # The first node of a new build creates the class archive before it starts.
    cluster.post_records(f"{HEADER}1,1,0,1000,{today}T00:00:00Z,0,0,7,first,{today}\n", timeout=180)
    cluster.require_outcomes(1)

    def upgrade_job(option, check=True):
        return cluster.run_tally("job", "upgrade", "--job-option", option, check=check)

    if IS_CONTROL:
        cluster.run_tally("cluster", "finalize-upgrade", check=True)
    upgrade_job("max_future_time=P9D")
    cluster.post_records(f"{HEADER}1,1,1,1000,{start_date}T00:00:00Z,1000,0,7,future,{start_date}\n")
    cluster.require_outcomes(2)
    upgrade_job("max_future_time=P1D")
    cluster.run_tally("cluster", "finalize-upgrade", check=True)
    upgrade_job(f"check_sessions_from={today + datetime.timedelta(days=5)}", check=False)
    # This has the effect of waiting for start_date.
    upgrade_job("max_future_time=P9D")
    cluster.post_records(f"{HEADER}1,1,2,1000,{start_date}T00:00:01Z,1100,0,7,future,{start_date}\n")
    cluster.require_outcomes(3)
    billed_bytes = sum_totals(cluster, "uplink_bytes")
    return report_result(1100, billed_bytes, billed_bytes == 1100)


run_isolated(run_case)
