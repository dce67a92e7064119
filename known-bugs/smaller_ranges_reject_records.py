"""Each batch has 28,000 records of 1 KB with one row each. In the fourth, 1,000 adjacent ones expand to 6,000 rows.

--control has no payload."""
import random

from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until

RECORD_COUNT, ROUND_COUNT, SIZE = 28_000, 4, 6000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="batch_interval = 5s\n" + format_job_configuration(work_directory, "WideExpandingJob"))
    cluster.start_cluster()
    for first_sequence in range(0, ROUND_COUNT * RECORD_COUNT, RECORD_COUNT):
        for offset in range(0, RECORD_COUNT, 7000):
            body = "site_id,stream_id,sequence,key,size,payload\n" + "".join(
                f"1,1,{first_sequence + index},{index},{SIZE if first_sequence == 3 * RECORD_COUNT and 10_000 <= index < 11_000 else 1},x{random.randbytes(0 if IS_CONTROL else 500).hex()}\n"
                for index in range(offset, offset + 7000))
            require_condition(wait_until(lambda: cluster.send_request("worker-0", "/v1/records", body, timeout=60)[0] == 200, 60), "no acknowledgement")
        cluster.require_outcomes(first_sequence + RECORD_COUNT)
        log_step(cluster.read_audit_totals())
    reasons = cluster.count_reject_reasons()
    return report_result("no reject", reasons, not reasons)


run_isolated(run_case)
