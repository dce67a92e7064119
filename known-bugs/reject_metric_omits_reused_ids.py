"""ledger_rejected_records_total omits unverified duplicates and conflicts.

With retained_block_bytes=0, 100 released records are sent again, and then 50 ids are used twice with different values.
--control sends 150 records with an implausible time instead."""
import json
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="settings { retained_block_bytes = 0, checkpoint_interval_millis = 1000 }")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    for sequence in range(10):
        cluster.post_records(format_records(create_records(sequence, sequence + 1, site_id=2)))
        time.sleep(1)

    def count_rejects():
        return sum(cluster.count_reject_reasons().values())

    if IS_CONTROL:
        cluster.post_records(format_records([(3, 1, sequence, 100, "2000-01-01T00:00:00Z", 1, 1) for sequence in range(150)]))
    else:
        cluster.post_records(format_records(create_records(0, 100)))
        require_condition(wait_until(lambda: count_rejects() == 100, 30), "the resend is not rejected")
        time.sleep(3)
        log_step(f"rejects={cluster.count_reject_reasons()} alarms={cluster.list_alarm_codes()}")
        for uplink_bytes in (1, 2):
            cluster.post_records(format_records([(3, 1, sequence, 100, START_MILLIS, uplink_bytes, 1) for sequence in range(50)]))
    require_condition(wait_until(lambda: count_rejects() == 150, 30), "the rejects are not visible")
    time.sleep(2)
    rejected_count = json.loads(cluster.run_tally("audit", "reconcile", "--json").stdout)["rows"][0]["rejected"]
    metric_value = cluster.read_metric("ledger-0", "ledger_rejected_records_total")
    return report_result(f"ledger_rejected_records_total={rejected_count}, as in audit reconcile",
                         f"{metric_value:.0f}, with rejects={cluster.count_reject_reasons()} alarms={cluster.list_alarm_codes()}", metric_value == rejected_count)


run_isolated(run_case)
