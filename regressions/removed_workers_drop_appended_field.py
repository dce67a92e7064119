"""Two removed workers that still run, and reach only each other, must not acknowledge HTTP input without a field that was appended after their removal."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, format_job_configuration, report_result, run_isolated, wait_until

RECORD = "site_id,stream_id,sequence,account,amount,surcharge\n1,1,1,1,10,5\n"
REMOVED_NAMES = ("worker-2", "worker-3")
REMAINING_NAMES = ("coordinator-0", "worker-0", "worker-1")


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=4, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    cluster.start_cluster()
    for name in REMOVED_NAMES:
        cluster.post_records("site_id,stream_id,sequence,account,amount,vendor\n1,1,0,1,100,x\n", names=[name])
    cluster.require_outcomes(1)
    cluster.wait_for_replication()
    process_ids = cluster.signal_nodes(signal.SIGSTOP, *REMOVED_NAMES)
    for name in REMOVED_NAMES:
        # Without its PID file, the command cannot stop the worker, as on another machine.
        os.remove(f"{cluster.directory}/run/{name}.pid")
    # Each removal waits for the other.
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda name: cluster.run_tally("cluster", "remove-worker", name, "--accept-loss", check=True), REMOVED_NAMES))
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)

    cluster.signal_nodes(signal.SIGSTOP, *REMAINING_NAMES)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
    is_acknowledged = wait_until(lambda: cluster.send_request(REMOVED_NAMES[0], "/v1/records", RECORD)[0] == 200, 10)
    cluster.signal_nodes(signal.SIGCONT, *REMAINING_NAMES)
    if not is_acknowledged:
        cluster.post_records(RECORD, names=["worker-0"])
    cluster.require_outcomes(2)
    expected = {1: 115}
    actual = {int(row["account"]): int(row["charge"]) for row in cluster.read_rows("/v1/totals")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
