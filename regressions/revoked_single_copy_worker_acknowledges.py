"""With single_copy, a running worker that has confirmed its own revocation must refuse input, since no node accepts its records.

The other workers must bill the refused records, once."""
from harness import create_records, format_records, report_result, run_isolated
from stress_support import StressCluster


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True, coordinator_count=1, configuration="single_copy = true")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)), names=["worker-0"])
    cluster.require_outcomes(100)
    cluster.run_tally("credentials", "revoke", "--node", "worker-2", check=True)
    input_status = cluster.send_request("worker-2", "/v1/records", format_records(create_records(100, 200)), timeout=30)[0]
    ready_status, reason = cluster.send_request("worker-2", "/ready", timeout=30)[:2]
    cluster.post_records(format_records(create_records(100, 200)), names=["worker-0"])
    cluster.post_records(format_records(create_records(200, 300)), names=["worker-1"])
    cluster.wait_for_outcomes(300)
    totals = cluster.read_audit_totals()
    actual = {"input_status": input_status, "ready_status": ready_status, "names_cause": "revoked" in str(reason), "billed": totals.get("billed"), "rejected": totals.get("rejected")}
    expected = {"input_status": 503, "ready_status": 503, "names_cause": True, "billed": 300, "rejected": 0}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
