"""40,000 sites have sent records. The ledger node goes down, and one of four workers restarts. Each site then continues its stream through that worker.

Input must continue without a ledger. The worker admits 32,768 sites, and answers 503 to the others for the whole outage.
--control keeps the ledger node running."""
from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, log_step, report_result, require_condition, run_isolated, wait_until

SITE_COUNT = 40_000
REQUEST_SITE_COUNT = 1000


def format_request(first_site_id, sequence):
    return format_records((site_id, 1, sequence, 1000, START_MILLIS, 1, 1) for site_id in range(first_site_id, first_site_id + REQUEST_SITE_COUNT))


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=4)
    cluster.start_cluster()
    pending_site_ids = list(range(1, SITE_COUNT, REQUEST_SITE_COUNT))
    for site_id in pending_site_ids:
        cluster.post_records(format_request(site_id, 0), names=["worker-0"])
    cluster.require_outcomes(SITE_COUNT)
    cluster.kill_nodes("worker-0", *([] if IS_CONTROL else ["ledger-0"]))
    cluster.start_nodes("worker-0")
    cluster.post_records(format_request(pending_site_ids.pop(), 1), names=["worker-0"])
    answers = {}

    def send_pending_requests():
        for site_id in list(pending_site_ids):
            status, answers[status] = cluster.send_request("worker-0", "/v1/records", format_request(site_id, 1))
            if status == 200:
                pending_site_ids.remove(site_id)
        return not pending_site_ids
    wait_until(send_pending_requests, 30, interval=1)
    require_condition(200 in answers, f"no request was acknowledged: {answers}")
    log_step(answers)
    deferred_count = len(pending_site_ids) * REQUEST_SITE_COUNT
    return report_result("deferred_count=0", f"deferred_count={deferred_count}", deferred_count == 0)


run_isolated(run_case)
