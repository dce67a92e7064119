"""A backlog of 3 million records of one key, which the job rejects, makes the workers exit with exhausted heaps, and billing stops.

There are eight workers with heaps of 160 MiB, and default settings. The backlog builds up while the coordinator is paused.
--control sends valid records of the same key."""
import signal

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, wait_until
from stress_support import StressCluster

RECORD_COUNT, RECORDS_PER_REQUEST = 3_000_000, 100_000


def run_case(work_directory):
    cluster = StressCluster(work_directory, worker_count=8, coordinator_count=1, heap_sizes={"worker": "160m"}, configuration=format_job_configuration(work_directory, "RejectingJob"))
    cluster.start_cluster()
    header = "site_id,stream_id,sequence,key,size\n"
    cluster.post_records(header + "2,1,0,2,1\n")
    cluster.require_outcomes(1)
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0")
    for first_sequence in range(0, RECORD_COUNT, RECORDS_PER_REQUEST):
        cluster.post_records(header + "".join(f"1,1,{sequence},1,{'' if IS_CONTROL else '-'}{sequence + 1}\n" for sequence in range(first_sequence, first_sequence + RECORDS_PER_REQUEST)))
    cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
    log_step("the backlog is acknowledged")

    def count_outcomes():
        totals = cluster.read_audit_totals()
        return totals.get("billed", 0) + totals.get("rejected", 0)
    wait_until(lambda: count_outcomes() > RECORD_COUNT or cluster.list_exited_nodes(), 90, interval=2)
    actual = {"outcome_count": count_outcomes(), "exited_nodes": cluster.list_exited_nodes()}
    log_step(f"alarms={cluster.list_alarm_codes()}")
    for name in cluster.get_names():
        log_step(name, cluster.find_log_lines(name, "OutOfMemory")[:1])
    expected = {"outcome_count": RECORD_COUNT + 1, "exited_nodes": []}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
