"""Every worker's disk is destroyed while a planned batch is unpublished. No command drops its records, so neither their resend nor new records are billed.

--control destroys only one disk."""
import json

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def read_planned_batch(cluster):
    return json.loads(cluster.send_request("coordinator-0", "/v1/status")[1])["planned_batch"]


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false before the fault")
    previous_batch = read_planned_batch(cluster)
    cluster.kill_nodes("ledger-0")
    cluster.post_records(format_records(create_records(100, 200)))
    require_condition(wait_until(lambda: read_planned_batch(cluster) > previous_batch, 30), "no batch was planned")
    lost_names = ["worker-0"] if IS_CONTROL else cluster.get_names("worker")
    cluster.kill_nodes(*lost_names)
    cluster.delete_data(*lost_names)
    cluster.start_cluster(check=False)
    if not IS_CONTROL:
        require_condition(wait_until(lambda: "blocks_missing" in cluster.list_alarm_codes(), 60), "blocks_missing was not raised")
        cluster.run_tally("cluster", "dismiss-loss", "1")
    cluster.post_records(format_records(create_records(100, 300)))
    cluster.wait_for_outcomes(300, timeout=15)
    billed_count = cluster.read_audit_totals().get("billed")
    return report_result("billed=300", f"billed={billed_count} alarms={cluster.list_alarm_codes()}", billed_count == 300)


run_isolated(run_case)
