"""A gateway posts the first records of 40,000 sites to one of four workers of an idle cluster. That is well within the worker's share of the free site ids.

It retries after each 503, every 12 s. That exceeds the lifetime of the ledger's answer, but a retry must be admitted. --control retries every 2 s."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, log_step, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=4)
    cluster.start_cluster()
    cluster.post_records(format_records([(0, 1, 0, 1000, START_MILLIS, 1, 1)]), names=["worker-0"])
    cluster.require_outcomes(1)
    body = format_records((site_id, 1, 0, 1000, START_MILLIS, 1, 1) for site_id in range(1, 40_001))
    for _ in range(5):
        status, answer = cluster.send_request("worker-0", "/v1/records", body, timeout=30)
        log_step(status, answer.strip())
        if status == 200:
            break
        time.sleep(2 if IS_CONTROL else 12)
    return report_result("status=200", f"status={status}", status == 200)


run_isolated(run_case)
