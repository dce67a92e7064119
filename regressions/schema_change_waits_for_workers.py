"""A change of fields is refused while a worker is paused. A worker that restarts without its schema and without a leader defers the appended field."""
import os
import signal

from harness import Cluster, format_job_configuration, report_result, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,account,amount"
RECORD = f"{HEADER},surcharge\n1,1,2,1,10,5\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=3, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    cluster.start_cluster()
    cluster.signal_nodes(signal.SIGSTOP, "worker-1")
    refusal = cluster.run_tally("job", "upgrade", "--job-option", "evolved=true")
    cluster.signal_nodes(signal.SIGCONT, "worker-1")
    cluster.wait_for_replication()
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    wait_until(lambda: cluster.send_request("worker-0", "/v1/records", f"{HEADER},vendor\n1,1,0,1,100,x\n")[0] == 200, 30)

    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0")
    running_status = cluster.send_request("worker-0", "/v1/records", f"{HEADER},vendor\n1,1,1,1,1000,x\n")[0]
    cluster.kill_nodes("worker-1")
    os.remove(f"{cluster.directory}/data/worker-1/schema-version")
    cluster.start_nodes("worker-1")
    cluster.post_records(f"{HEADER}\n1,1,0,1,100\n", names=["worker-1"])
    restarted_status = cluster.send_request("worker-1", "/v1/records", RECORD)[0]
    cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
    cluster.post_records(RECORD, names=["worker-1"])
    cluster.require_outcomes(3)

    totals = {int(row["account"]): int(row["charge"]) for row in cluster.read_rows("/v1/totals")}
    expected = (True, 200, 503, {1: 1115})
    actual = ("workers=[worker-1] do not answer" in refusal.stdout + (refusal.stderr or ""), running_status, restarted_status, totals)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
