"""Two paused workers are revoked together, so they miss the list, and no node accepts their connections when they resume.

They must stop acknowledging records with each other, and work again with new credentials."""
import signal

from harness import create_records, format_records, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster

REVOKED_NAMES = ("worker-1", "worker-2")


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True, coordinator_count=1)
    node_options = [argument for name in REVOKED_NAMES for argument in ("--node", name)]
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.signal_nodes(signal.SIGSTOP, *REVOKED_NAMES)
    result = cluster.run_tally("credentials", "revoke", *node_options)
    require_condition(result.returncode == 1, f"revoke ended with exit_code={result.returncode}, expected 1")
    cluster.signal_nodes(signal.SIGCONT, *REVOKED_NAMES)
    wait_until(lambda: all("revoked" in str(cluster.send_request(name, "/ready")[1]) for name in REVOKED_NAMES), 45)
    body = format_records(create_records(100, 200))
    statuses = [cluster.send_request(name, "/v1/records", body, timeout=30)[0] for name in REVOKED_NAMES]

    cluster.run_tally("credentials", "issue", *node_options, check=True)
    cluster.post_records(body, names=list(REVOKED_NAMES), timeout=120)
    cluster.wait_for_outcomes(200, 120)
    actual = {"statuses": statuses, "billed": cluster.read_audit_totals().get("billed")}
    expected = {"statuses": [503, 503], "billed": 200}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
