"""No key expires by plan time while its sender waits for the cluster. The worker that deferred a site is killed before the retry is due,
and send waits for its file's registration while the ledger is down. Afterwards, an idle key expires."""
import subprocess
import time

from harness import Cluster, START_MILLIS, format_job_configuration, report_result, require_condition, run_isolated, write_file

HEADER = "site_id,stream_id,sequence,session,event_time\n"
STREAM_COUNT, RETRY_SECONDS, OUTAGE_SECONDS, IDLE_SECONDS = 10, 10, 20, 20


def kill_deferring_worker(cluster):
    cluster.post_records(HEADER + "".join(f"9,{stream_id},0,9,{START_MILLIS}\n" for stream_id in range(1, STREAM_COUNT + 1)), names=["worker-0"])
    deferred_body = f"{HEADER}9,{STREAM_COUNT + 1},0,9,{START_MILLIS}\n"
    require_condition(cluster.send_request("worker-0", "/v1/records", deferred_body)[0] == 503, "site_id=9 was not deferred")
    cluster.post_records(f"{HEADER}3,1,0,3,{START_MILLIS}\n", names=["worker-0"])
    cluster.require_outcomes(STREAM_COUNT + 3)
    cluster.kill_nodes("worker-0")
    time.sleep(RETRY_SECONDS - 1)
    cluster.post_records(deferred_body, names=["worker-1"])


def send_during_ledger_outage(cluster, path):
    write_file(path, f"session,event_time\n2,{START_MILLIS}\n")
    cluster.kill_nodes("ledger-0")
    with subprocess.Popen(cluster.create_command("send", path, "--assign-ids", "--timeout", "180s")):
        time.sleep(OUTAGE_SECONDS / 2)
        cluster.post_records(f"{HEADER}1,1,0,2,{START_MILLIS}\n")
        time.sleep(OUTAGE_SECONDS / 2)
        cluster.start_nodes("ledger-0")
    cluster.require_outcomes(2)


def run_case(work_directory):
    job = format_job_configuration(work_directory, "SessionCountJob", clock="plan")
    cluster = Cluster(work_directory, coordinator_count=1, configuration=f"settings.max_site_openings_per_hour = {STREAM_COUNT}\n{job}")
    cluster.start_cluster()
    send_during_ledger_outage(cluster, f"{work_directory}/sessions.csv")
    kill_deferring_worker(cluster)
    time.sleep(IDLE_SECONDS)
    cluster.post_records(f"{HEADER}3,1,1,3,{START_MILLIS}\n", names=["worker-1"])
    cluster.require_outcomes(STREAM_COUNT + 5)
    expected_counts = {2: 2, 3: 1, 9: STREAM_COUNT + 1}
    record_counts = {row["session"]: row["record_count"] for row in cluster.read_rows("/v1/totals")}
    return report_result(expected_counts, record_counts, record_counts == expected_counts)


run_isolated(run_case)
