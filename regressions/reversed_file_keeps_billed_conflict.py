"""A row of a file reuses the id of a rejected record, and is billed with `--bill-anyway`. A second file does so with the id of a billed record.
`records reverse --file` must credit each file's rows, and leave the first records as they are.

--control bills no conflict, and reverses only the first file."""
from credits_support import JANUARY_TIME, start_cluster, sum_totals
from harness import IS_CONTROL, USAGE_HEADER, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    cluster.post_records(f"{USAGE_HEADER}17,1,0,1,1769342400,5000,0\n17,2,0,1,{JANUARY_TIME},7000,0\n")
    cluster.require_outcomes(2)
    paths = [f"{work_directory}/stream-{stream_id}.csv" for stream_id in (1, 2)]
    for stream_id, path in enumerate(paths, 1):
        write_file(path, f"{USAGE_HEADER}17,{stream_id},0,2,{JANUARY_TIME},{10 ** stream_id},0\n17,{stream_id},1,2,{JANUARY_TIME},{stream_id},0\n")
        cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(6)
    if not IS_CONTROL:
        cluster.run_tally("ledger", "rejects", "--site", "17", "--reason", "sequence_conflict", "--bill-anyway", "--output", f"{work_directory}/chosen.csv", check=True)
        cluster.run_tally("send", f"{work_directory}/chosen.csv", check=True)
    actual = [(cluster.run_tally("records", "reverse", "--file", path).returncode, sum_totals(cluster)) for path in paths[:1 if IS_CONTROL else 2]]
    expected = [(0, 7002)] if IS_CONTROL else [(0, 7102), (0, 7000)]
    return report_result(f"(exit_code, uplink_bytes)={expected}", actual, actual == expected)


run_isolated(run_case)
