"""A site whose id is 2^32 uses a stream id with the tag of correction streams, and its sequences 1 to 9 never arrive.

`tally audit gaps` must list them, unless the cluster has refused the stream id. --control uses the site id 2^32 - 1."""
import json

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, report_result, require_condition, run_isolated, wait_until

SITE_ID = 2**32 - 1 if IS_CONTROL else 2**32
STREAM_ID = 0x7E57ED80_12345678


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1)
    cluster.start_cluster(timeout=240)
    body = format_records([(SITE_ID, STREAM_ID, sequence, 1000, START_MILLIS, 10, 100) for sequence in (0, 10)])
    statuses = []

    def is_answered():
        statuses.append(cluster.send_request("worker-0", "/v1/records", body)[0])
        return statuses[-1] in (200, 400)
    require_condition(wait_until(is_answered, 120), f"POST /v1/records returned statuses={set(statuses)}, not 200 or 400")
    if statuses[-1] == 400:
        return report_result("a listed gap, or a refusal", "a refusal", True)
    cluster.require_outcomes(2, timeout=120)
    rows = json.loads(cluster.run_tally("audit", "gaps", "--json").stdout)["rows"]
    expected = [(1, 9)]
    actual = [(row["first_sequence"], row["missing_count"]) for row in rows if row["finding"] == "missing_sequences"]
    return report_result(f"gaps={expected}", f"gaps={actual}", actual == expected)


run_isolated(run_case)
