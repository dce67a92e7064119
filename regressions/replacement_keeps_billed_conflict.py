"""A named file's reject is corrected with a typo. The operator reverses that correction, and bills the right one, which is a sequence_conflict, with --bill-anyway. The file is then replaced.

The replacement must reverse the billed correction, or refuse. It bills the new file beside it, and exits with 0.
--control sends the right correction first."""
from credits_support import JANUARY_TIME, create_file, send_named_file, start_cluster, sum_totals
from harness import IS_CONTROL, read_file, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    rejects_path, conflicts_path = f"{work_directory}/rejects.csv", f"{work_directory}/conflicts.csv"
    send_named_file(cluster, create_file(work_directory, "usage.csv", [1000], event_time=1769342400), "north")
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    correction = read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME)
    for text in [correction] if IS_CONTROL else [correction.replace(",1000,", ",9000,"), correction]:
        write_file(rejects_path, text)
        cluster.run_tally("send", rejects_path, check=True)
    if not IS_CONTROL:
        record_id = correction.splitlines()[1].split(",")[:3]
        cluster.run_tally("records", "reverse", *record_id, check=True)
        cluster.run_tally("ledger", "rejects", "--site", record_id[0], "--reason", "sequence_conflict", "--bill-anyway", "--output", conflicts_path, check=True)
        cluster.run_tally("send", conflicts_path, check=True)
    require_condition(wait_until(lambda: sum_totals(cluster) == 1000, 30), "the correction is not billed")
    exit_code = send_named_file(cluster, create_file(work_directory, "corrected.csv", [1001]), "north", "--replace", check=False).returncode
    amount = sum_totals(cluster)
    return report_result("uplink_bytes=1001, or a nonzero exit_code", f"uplink_bytes={amount} exit_code={exit_code}", amount == 1001 or exit_code != 0)


run_isolated(run_case)
