"""A file without ids or a name is sent, and then its last rows. They contain no sampled row, and must not be billed again.

--control gives both sends the same --source-name, so that the second is refused."""
from harness import IS_CONTROL, Cluster, report_result, run_isolated, write_file

HEADER = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n"
ROW_COUNT, EXCERPT_ROW_COUNT = 10_000, 100


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    path = f"{work_directory}/usage.csv"
    arguments = ["send", path, "--assign-ids", *(["--source-name=usage"] if IS_CONTROL else [])]
    rows = [f"06,1767225600000,{index},1\n" for index in range(ROW_COUNT)]
    write_file(path, HEADER + "".join(rows))
    cluster.run_tally(*arguments, check=True)
    cluster.require_outcomes(ROW_COUNT)

    write_file(path, HEADER + "".join(rows[-EXCERPT_ROW_COUNT:]))
    if cluster.run_tally(*arguments).returncode == 0:
        cluster.require_outcomes(ROW_COUNT + EXCERPT_ROW_COUNT)
    billed_count = cluster.read_audit_totals()["billed"]
    return report_result(f"billed={ROW_COUNT}", f"billed={billed_count}", billed_count == ROW_COUNT)


run_isolated(run_case)
