"""A billing system polls the totals with its own copy of reader/default.pem, last just before `rotate-authority switch`.

The step must name that client and keep the nodes' credentials, so that the next poll succeeds.
--control polls with a copy of reader/billing.pem."""
from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster, copy_credentials

RELOAD_SECONDS = 12


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1)
    cluster.run_tally("credentials", "issue", "--reader", "billing", check=True, quiet=True)
    cluster.start_cluster()
    reader_name = "billing" if IS_CONTROL else "default"
    client_directory = copy_credentials(cluster, f"{work_directory}/client")

    def poll_totals():
        return cluster.send_as(f"reader/{reader_name}", "ledger-0", "GET", "/v1/totals", credential_directory=client_directory, authority_directory=client_directory)
    cluster.run_tally("credentials", "rotate-authority", "start", check=True, quiet=True)
    require_condition(wait_until(lambda: poll_totals()[0] == 200, 60), "the reader cannot read before the step switch")
    output = cluster.run_tally("credentials", "rotate-authority", "switch", check=True).stdout
    is_locked_out = wait_until(lambda: poll_totals()[0] == 0, RELOAD_SECONDS, interval=1)
    print(f"last poll: {poll_totals()}")
    expected = {"switch_names_the_reader": True, "is_locked_out": False}
    actual = {"switch_names_the_reader": f"reader {reader_name}" in output, "is_locked_out": is_locked_out}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
