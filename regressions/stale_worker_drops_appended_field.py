"""A worker that lacks the upgraded schema, here because it cannot store it, must not acknowledge HTTP input without its appended field."""
import os

from harness import Cluster, format_job_configuration, report_result, run_isolated, wait_until

RECORD = "site_id,stream_id,sequence,account,amount,surcharge,note\n1,1,0,1,10,5,a\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=format_job_configuration(work_directory, "EvolvingJob"))
    cluster.start_cluster()
    # A directory at the file's path makes the atomic rename fail.
    os.mkdir(f"{cluster.directory}/data/worker-1/schema-version")
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    if not wait_until(lambda: cluster.send_request("worker-1", "/v1/records", RECORD)[0] == 200, 5):
        cluster.post_records(RECORD, names=["worker-0"])
    cluster.require_outcomes(1)
    expected = {1: 15}
    actual = {int(row["account"]): int(row["charge"]) for row in cluster.read_rows("/v1/totals")}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
