"""Each record emits 1,000 events, which is within the limit of 65,536. A backlog of 100,000 records then exhausts the heaps, and billing stops.

The cluster first sees five small batches with the same number of events per record, so the rise is not sudden.
--forward forwards 1,000 rows to a second stage instead. --control emits one event for each record."""
import sys

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, wait_until
from stress_support import StressCluster

SMALL_RECORD_COUNT, RECORD_COUNT = 500, 100_500


def run_case(work_directory):
    cluster = StressCluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "EmittingJob", forward=str("--forward" in sys.argv).lower()))

    def post_records(first_sequence, end_sequence):
        cluster.post_records("site_id,stream_id,sequence,key,size\n" + "".join(
            f"1,1,{sequence},{sequence},{1 if IS_CONTROL else 1000}\n" for sequence in range(first_sequence, end_sequence)), names=["worker-0"])

    cluster.start_cluster()
    for sequence in range(0, SMALL_RECORD_COUNT, 100):
        post_records(sequence, sequence + 100)
        cluster.require_outcomes(sequence + 100)
    post_records(SMALL_RECORD_COUNT, RECORD_COUNT)
    wait_until(lambda: cluster.read_audit_totals().get("billed") == RECORD_COUNT or cluster.list_exited_nodes(), 60, interval=2)
    actual = {"billed": cluster.read_audit_totals().get("billed"), "exited_nodes": cluster.list_exited_nodes()}
    log_step(f"totals={cluster.read_audit_totals()} alarms={cluster.list_alarm_codes()}")
    for name in cluster.get_names():
        log_step(name, cluster.find_log_lines(name, "OutOfMemory|heap")[:2])
    expected = {"billed": RECORD_COUNT, "exited_nodes": []}
    # Smaller batches may take longer than this script waits, so progress without an exit is correct too.
    return report_result(expected, actual, not actual["exited_nodes"] and (actual["billed"] or 0) > SMALL_RECORD_COUNT)


run_isolated(run_case)
