"""Every second record of a site is rejected. Sending the corrected export exhausts the site's limit on gaps.

--control has as many rejects, with consecutive sequences."""
import re

from harness import Cluster, IS_CONTROL, format_records, read_file, report_result, run_isolated, write_file

REJECT_COUNT = 150_000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2)
    cluster.start_cluster()
    usage_path, rejects_path = f"{work_directory}/usage.csv", f"{work_directory}/rejects.csv"
    rejected = range(REJECT_COUNT) if IS_CONTROL else range(0, 2 * REJECT_COUNT, 2)
    write_file(usage_path, format_records((17, 1, sequence, 1, 1767225600 * (1 if sequence in rejected else 1000), 1, 0) for sequence in range(2 * REJECT_COUNT)))
    cluster.run_tally("send", usage_path, check=True)
    cluster.require_outcomes(2 * REJECT_COUNT)
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    write_file(rejects_path, re.sub(r",1970-[^,]*,", ",2026-01-01T00:00:00Z,", read_file(rejects_path)))
    exit_code = cluster.run_tally("send", rejects_path, timeout=45).returncode
    return report_result("exit_code=0", f"exit_code={exit_code} alarms={cluster.list_alarm_codes()}", exit_code == 0)


run_isolated(run_case)
