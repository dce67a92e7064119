"""Every second record of a stream is late and dismissed, in over 100,000 runs of ids. A fork's resolution bills none of them.

--control has exactly 100,000 runs."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, require_condition, run_isolated

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
WINDOW_START_MILLIS = START_MILLIS // 10_000 * 10_000 - 600_000
REJECT_COUNT = 100_000 if IS_CONTROL else 100_001
RECORD_COUNT = 2 + 2 * REJECT_COUNT


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "SlidingUsageJob") + "settings { checkpoint_interval_millis = 600000 }")

    def send_records(first_sequence, end_sequence):
        cluster.post_records(HEADER + "".join(f"1,1,{sequence},7,{WINDOW_START_MILLIS + (5_000 if sequence > 0 and sequence % 2 == 0 else 25_000)},1\n"
                                              for sequence in range(first_sequence, end_sequence)))
        cluster.require_outcomes(end_sequence)

    cluster.start_cluster()
    cluster.back_up_coordinator()
    send_records(0, 1)
    time.sleep(12)
    send_records(1, 2)
    send_records(2, RECORD_COUNT)
    require_condition(cluster.read_audit_totals().get("rejected") == REJECT_COUNT, "the late records were not rejected")
    cluster.run_tally("ledger", "dismiss", "--site", "1", check=True)
    cluster.restore_coordinator_and_resolve_fork()
    cluster.require_outcomes(RECORD_COUNT)
    billed_count = cluster.read_audit_totals().get("billed")
    return report_result(f"billed={RECORD_COUNT - REJECT_COUNT}", f"billed={billed_count}", billed_count == RECORD_COUNT - REJECT_COUNT)


run_isolated(run_case)
