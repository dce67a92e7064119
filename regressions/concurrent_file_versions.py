"""Six senders race with different extensions of one file without ids while the leader is killed. Exactly one extension is billed."""
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import START_MILLIS, Cluster, report_result, run_isolated, write_file

SENDER_COUNT = 6
REFUSED_EXIT_CODE = 3


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2)
    cluster.start_cluster()

    def send_version(extension_row_count):
        path = f"{work_directory}/usage-{extension_row_count}.csv"
        subscriber_ids = [1, 2] + [100 * extension_row_count + index for index in range(extension_row_count)]
        write_file(path, "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + "".join(f"{subscriber_id},{START_MILLIS},1,1\n" for subscriber_id in subscriber_ids))
        return cluster.run_tally("send", path, "--assign-ids", "--source-name=usage").returncode

    send_version(0)
    leader_name = json.loads(cluster.run_tally("cluster", "status", "--json", quiet=True).stdout)["leader"]
    with ThreadPoolExecutor(SENDER_COUNT) as executor:
        results = executor.map(send_version, range(1, SENDER_COUNT + 1))
        time.sleep(2)
        cluster.kill_nodes(leader_name)
        exit_codes = list(results)
    expected_count = 2 + sum(index + 1 for index, exit_code in enumerate(exit_codes) if exit_code == 0)
    cluster.wait_for_outcomes(expected_count)
    expected = ([0] + [REFUSED_EXIT_CODE] * (SENDER_COUNT - 1), expected_count, {})
    actual = (sorted(exit_codes), cluster.read_audit_totals()["billed"], dict(cluster.count_reject_reasons()))
    return report_result(f"(exit_codes, billed, rejects)={expected}", actual, actual == expected)


run_isolated(run_case)
