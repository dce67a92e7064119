"""The reader of `ledger follow --cursor` buffers the rows of three batches and stores none. The next run omits some of them.

--control omits the first run."""
import subprocess

from harness import IS_CONTROL, Cluster, create_records, format_records, report_result, require_condition, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    for sequence in range(3):
        cluster.post_records(format_records(create_records(sequence, sequence + 1)))
        cluster.require_outcomes(sequence + 1)
    last_batch = cluster.read_rows("/v1/status")[0]["visible_batch"]
    command = cluster.create_command("ledger", "follow", "--format=jsonl", "--from-batch=1", f"--to-batch={last_batch}", f"--cursor={work_directory}/feed.cursor")

    def count_followed_rows():
        return len(subprocess.run(command, stdout=subprocess.PIPE, timeout=120, check=True).stdout.splitlines())
    if not IS_CONTROL:
        require_condition(count_followed_rows() == 3, "the first run did not print row_count=3")
    row_count = count_followed_rows()
    return report_result("stored row_count=3", f"stored row_count={row_count}", row_count == 3)


run_isolated(run_case)
