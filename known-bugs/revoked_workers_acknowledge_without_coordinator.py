"""Two paused workers are revoked together, so they miss the list. They resume while the coordinator is down, and acknowledge records with each other.
No node accepts their connections, so those records are not billed.

--control keeps the coordinator running."""
import signal

from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster

REVOKED_NAMES = ("worker-1", "worker-2")


def run_case(work_directory: str) -> bool:
    cluster = StressCluster(work_directory, use_tls=True, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.signal_nodes(signal.SIGSTOP, *REVOKED_NAMES)
    exit_code = cluster.run_tally("credentials", "revoke", *[argument for name in REVOKED_NAMES for argument in ("--node", name)]).returncode
    require_condition(exit_code == 1, f"revoke ended with exit_code={exit_code}, expected 1")
    if not IS_CONTROL:
        cluster.kill_nodes("coordinator-0")
    cluster.signal_nodes(signal.SIGCONT, *REVOKED_NAMES)
    wait_until(lambda: all("revoked" in str(cluster.send_request(name, "/ready")[1]) for name in REVOKED_NAMES), 45 if IS_CONTROL else 10)
    body = format_records(create_records(100, 200))
    statuses = [cluster.send_request(name, "/v1/records", body, timeout=30)[0] for name in REVOKED_NAMES]
    return report_result("no status is 200", f"statuses={statuses}", 200 not in statuses)


run_isolated(run_case)
