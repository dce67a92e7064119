"""The first `cluster start` of session-totals appends `state_version` to cluster.conf, and the operator then deploys a copy that lacks it.
A new ledger node must join with that copy, and existing nodes must restart with it. A node with another value must make `add-ledger` fail.

--control runs usage-totals."""
from harness import IS_CONTROL, USAGE_HEADER, Cluster, report_result, run_isolated


def add_ledger_node(cluster, name):
    cluster.assign_address(name)
    cluster.write_configuration()
    cluster.run_tally("cluster", "start", "--node", name)
    return cluster.run_tally("cluster", "add-ledger", name, timeout=40)


def post_update(cluster, sequence):
    cluster.post_records(f"{USAGE_HEADER.strip()},session_id,session_start_date,rating_group\n1,1,{sequence},1000,2026-01-10T00:00:00Z,100,0,s{sequence},2026-01-10,0\n")
    cluster.require_outcomes(sequence + 1)


def run_case(work_directory):
    job_name = "usage-totals" if IS_CONTROL else "session-totals"
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'job = "{job_name}"\nbatch_interval = 200ms\nfirst_ledger_nodes = [ledger-0]')
    cluster.start_cluster()
    post_update(cluster, 0)
    exit_code = add_ledger_node(cluster, "ledger-1").returncode
    cluster.kill_nodes(*cluster.get_names())
    cluster.start_cluster()
    post_update(cluster, 1)
    expected, actual = {"exit_code": 0}, {"exit_code": exit_code}
    if not IS_CONTROL:
        cluster.configuration += "\njob_options.state_version = 1"
        expected["names_mismatch"] = True
        actual["names_mismatch"] = "state_version=1, but the cluster has 2" in add_ledger_node(cluster, "ledger-2").stderr
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
