"""An earlier release evicted key 1, which had two records. After the upgrade, the key gets a third before any operator acts.
Billing waits for seal-keys, also through a restart, and the total never restarts. A job that evicted no key needs no step."""
import re
import subprocess

from harness import Cluster, read_file, report_result, run_isolated, wait_until, write_file


def upgrade_cluster(work_directory, eviction):
    """Returns whether billing waited, the totals, and the reject reasons."""
    cluster = Cluster(f"{work_directory}/{eviction}", coordinator_count=1, worker_count=2)
    subprocess.run(["tar", "-xzf", f"regressions/evicted-keys/{eviction}.tar.gz", "-C", cluster.directory], check=True)
    configuration = read_file(f"{cluster.directory}/cluster.conf")
    write_file(f"{cluster.directory}/cluster.conf", re.sub(r'"/[^"]*/jobs/', f'"{cluster.directory}/jobs/', configuration))
    cluster.addresses = {name: ("127.0.0.1", int(port)) for name, port in re.findall(r"name = ([\w-]+),.*node_port = (\d+)", configuration)}
    cluster.start_cluster()
    cluster.post_records("site_id,stream_id,sequence,key\n1,1,5,1\n1,1,6,3\n")
    wait_until(lambda: "keys_unsealed" in cluster.list_alarm_codes() or cluster.wait_for_outcomes(7, 0), 60)
    has_waited = not cluster.wait_for_outcomes(7, 1) and "keys_unsealed" in cluster.list_alarm_codes()
    if has_waited:
        cluster.kill_nodes("coordinator-0")
        cluster.start_nodes("coordinator-0")
        cluster.run_tally("job", "seal-keys", check=True)
    cluster.require_outcomes(7)
    result = (has_waited, {row["key"]: row["count"] for row in cluster.read_rows("/v1/totals")}, cluster.count_reject_reasons())
    cluster.kill_nodes(*cluster.get_names())
    return result


def run_case(work_directory):
    sealed = (True, {1: 2, 2: 3, 3: 1}, {"key_finalized": 1})
    expected = {"expired": sealed, "final": sealed, "reopened": sealed, "restarting": sealed, "unmatched": (False, {1: 3, 2: 3, 3: 1}, {})}
    actual = {eviction: upgrade_cluster(work_directory, eviction) for eviction in expected}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
