"""The reader of `ledger follow --cursor` is a pipe that stores no row. The next run, into a file, must have the rows of all three batches.

--control omits the first run."""
import subprocess

from harness import IS_CONTROL, Cluster, create_records, format_records, read_file, report_result, require_condition, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    for sequence in range(3):
        cluster.post_records(format_records(create_records(sequence, sequence + 1)))
        cluster.require_outcomes(sequence + 1)
    last_batch = cluster.read_rows("/v1/status")[0]["visible_batch"]
    command = cluster.create_command("ledger", "follow", "--format=jsonl", "--from-batch=1", f"--to-batch={last_batch}", f"--cursor={work_directory}/feed.cursor")

    if not IS_CONTROL:
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        require_condition(len(result.stdout.splitlines()) == 3 or "--cursor needs a file" in result.stderr, "the first run neither printed row_count=3 nor was refused")
    with open(f"{work_directory}/feed.jsonl", "a") as file:
        subprocess.run(command, stdout=file, timeout=120, check=True)
    row_count = len(read_file(f"{work_directory}/feed.jsonl").splitlines())
    return report_result("stored row_count=3", f"stored row_count={row_count}", row_count == 3)


run_isolated(run_case)
