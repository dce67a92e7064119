"""usage-totals runs with default settings. A site draws a valid stream id whose high 31 bits equal the tag of completions, and its
sequences 1 to 9 never arrive. `tally audit gaps` must list them, unless the cluster has refused the stream id.

The ledger takes the stream for one of completions, and lists no gap. --control uses a stream id that differs in one of those bits."""
import json

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, report_result, require_condition, run_isolated, wait_until

STREAM_ID = 0x7E57EC81_00000001 if IS_CONTROL else 0x7E57EC01_00000001


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    cluster.start_cluster()
    body = format_records([(1, STREAM_ID, sequence, 1000, START_MILLIS, 10, 100) for sequence in (0, 10)])
    statuses = []

    def is_answered():
        statuses.append(cluster.send_request("worker-0", "/v1/records", body)[0])
        return statuses[-1] in (200, 400)
    require_condition(wait_until(is_answered, 60), "the request got no answer")
    if statuses[-1] == 400:
        return report_result("a listed gap, or a refusal", "a refusal", True)
    cluster.require_outcomes(2)
    rows = json.loads(cluster.run_tally("audit", "gaps", "--json").stdout)["rows"]
    expected = [(1, 9)]
    actual = [(row["first_sequence"], row["missing_count"]) for row in rows if row["finding"] == "missing_sequences"]
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
