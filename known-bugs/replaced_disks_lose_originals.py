"""The three workers' disks are replaced in turn by the runbook, and a file of two minutes ago is then sent again.

Each replacement waits for fully_replicated. --control restarts the workers in turn on their own disks."""
import json
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory)
    cluster.start_cluster()
    body = format_records(create_records(0, 1000))
    cluster.post_records(body)
    # The first batch is released after one round of checkpoints, which takes 30 s.
    for sequence in range(45):
        cluster.post_records(format_records(create_records(sequence, sequence + 1, site_id=2)))
        time.sleep(1)
    for name in cluster.get_names("worker"):
        cluster.run_tally("cluster", "stop", "--node", name, check=True)
        if not IS_CONTROL:
            cluster.delete_data(name)
        cluster.start_nodes(name)
        require_condition(wait_until(lambda: cluster.send_request(name, "/ready")[0] == 200, 60) and cluster.wait_for_replication(), "fully_replicated stays false")
    cluster.post_records(body)

    def reconcile_counts():
        return json.loads(cluster.run_tally("audit", "reconcile", "--json", quiet=True).stdout)["rows"][0]

    require_condition(wait_until(lambda: (counts := reconcile_counts())["received"] >= 2045 and counts["pending"] == 0, 80, 1), "the resend stays pending")
    counts = reconcile_counts()
    return report_result("duplicate=1000 rejected=0", f"{counts} rejects={cluster.count_reject_reasons()} alarms={cluster.list_alarm_codes()}", counts["rejected"] == 0)


run_isolated(run_case)
