"""A job's output per record rises at once. Rows of a flatMap are then rejected, and computed strings stall their batch.

--control keeps the output small."""
import os

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, wait_until

SMALL_RECORD_COUNT, RECORD_COUNT = 5_000, 105_000


def count_billed_records(work_directory, text, size):
    os.mkdir(work_directory)
    cluster = Cluster(work_directory, coordinator_count=1, configuration=format_job_configuration(work_directory, "ExpandingJob", text=text))

    def post_records(first_sequence, end_sequence, record_size):
        body = "site_id,stream_id,sequence,key,size\n" + "".join(f"1,1,{key},{key},{record_size}\n" for key in range(first_sequence, end_sequence))
        # A resend after a short timeout could find the workers already stalled.
        require_condition(wait_until(lambda: cluster.send_request("worker-0", "/v1/records", body, timeout=120)[0] == 200, 120), "no acknowledgement")

    cluster.start_cluster()
    for sequence in range(0, SMALL_RECORD_COUNT, 1000):
        post_records(sequence, sequence + 1000, 2)
        cluster.require_outcomes(sequence + 1000)
    post_records(SMALL_RECORD_COUNT, RECORD_COUNT, 2 if IS_CONTROL else size)
    cluster.wait_for_outcomes(RECORD_COUNT, timeout=45)
    totals = cluster.read_audit_totals()
    print(f"text={text}: {totals}, alarms={cluster.list_alarm_codes()}")
    cluster.kill_nodes(*cluster.get_names())
    return totals.get("billed")


def run_case(work_directory):
    counts = [count_billed_records(f"{work_directory}/rows", "false", 1000), count_billed_records(f"{work_directory}/text", "true", 30_000)]
    return report_result(f"billed={[RECORD_COUNT] * 2}", f"billed={counts}", counts == [RECORD_COUNT] * 2)


run_isolated(run_case)
