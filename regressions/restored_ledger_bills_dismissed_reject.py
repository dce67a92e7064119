"""A late record is dismissed, and the coordinator and the ledger are restored. resolve-fork refuses until the ledger is put back, and never bills the record.

--control does not restore the ledger."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_job_configuration, report_result, require_condition, run_isolated

HEADER = "site_id,stream_id,sequence,subscriber,event_time,bytes\n"
WINDOW_START_MILLIS = START_MILLIS // 10_000 * 10_000 - 600_000


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "SlidingUsageJob") + "settings { checkpoint_interval_millis = 600000 }")

    def send_record(sequence, offset_seconds):
        cluster.post_records(f"{HEADER}1,1,{sequence},7,{WINDOW_START_MILLIS + 1000 * offset_seconds},1\n")
        cluster.require_outcomes(sequence + 1)

    cluster.start_cluster()
    cluster.back_up_coordinator("ledger-0")
    send_record(0, 25)
    time.sleep(12)
    send_record(1, 25)
    send_record(2, 5)
    require_condition(cluster.count_reject_reasons(), "sequence=2 was not rejected")
    cluster.run_tally("ledger", "dismiss", "--site", "1", check=True)
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/current", "ledger-0")
    cluster.restore_data(f"{cluster.directory}-backup", "coordinator-0", "ledger-0")
    if not IS_CONTROL:
        cluster.start_cluster(check=False)
        result = cluster.run_tally("cluster", "resolve-fork", "--yes")
        if "No metadata log has the plan" not in result.stderr or cluster.read_rows("/v1/totals") is not None:
            return report_result("a refusal, and no totals", result.stderr, False)
        cluster.stop_cluster()
    cluster.restore_data(f"{work_directory}/current", "ledger-0")
    cluster.start_cluster(check=False)
    cluster.run_tally("cluster", "resolve-fork", "--yes", check=True)
    cluster.require_outcomes(3)
    billed_count = cluster.read_audit_totals().get("billed")
    return report_result("billed=2", f"billed={billed_count}", billed_count == 2)


run_isolated(run_case)
