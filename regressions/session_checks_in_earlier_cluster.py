"""A session-totals cluster has the state of release 0.4 and feature level 4, because its nodes were started with `tally node` and without `state_version`.

`check_sessions_from` must wait for `finalize-upgrade` and refuse a date that a session can have. It must then continue a running session, and reject a changed rating group."""
import datetime
import subprocess

from harness import Cluster, report_result, run_isolated
from public_support import sum_totals

HEADER = "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes,rating_group,session_id,session_start_date\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, configuration='job = "session-totals"\nbatch_interval = 200ms')
    # The first node of a new build would otherwise create the class archive within the timeout of the first request.
    subprocess.run(["bin/tally", "--create-class-archive"])
    for name in cluster.get_names():
        subprocess.Popen(["bin/tally", "node", "--config", f"{cluster.directory}/cluster.conf", "--name", name])
    today = datetime.datetime.now(datetime.timezone.utc).date()
    first_date = today + datetime.timedelta(days=5)
    cluster.post_records(f"{HEADER}1,1,0,1000,{today}T00:00:00Z,1000,0,7,running,{today}\n")
    cluster.require_outcomes(1)

    def upgrade_job(date):
        return cluster.run_tally("job", "upgrade", "--job-option", f"check_sessions_from={date}", "--job-option", "max_future_time=P9D")

    needs_finalization = "finalize-upgrade" in upgrade_job(first_date).stderr
    cluster.run_tally("cluster", "finalize-upgrade", check=True)
    refuses_today = "or later" in upgrade_job(today).stderr
    exit_code = upgrade_job(first_date).returncode
    cluster.post_records(f"{HEADER}1,1,1,1000,{today}T00:00:01Z,1100,0,7,running,{today}\n1,1,2,1000,{first_date}T00:00:00Z,20,0,7,new,{first_date}\n")
    cluster.require_outcomes(3)
    cluster.post_records(f"{HEADER}1,1,3,1000,{first_date}T00:00:01Z,30,0,8,new,{first_date}\n")
    cluster.require_outcomes(4)
    actual = (needs_finalization, refuses_today, exit_code, sum_totals(cluster, "uplink_bytes"), dict(cluster.count_reject_reasons()))
    expected = (True, True, 0, 1120, {"rating_group_changed": 1})
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
