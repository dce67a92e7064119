"""After the archive was copied, a site reuses 10 ids with other values, and the operator bills those conflicts with --bill-anyway.
After a restore from that copy, the site resends its latest records, which now get the ids. `tally send` must not bill their corrections beside them.

The correction of a conflict that the copy has must still be billed. --control leaves out the conflicts that the copy lacks."""
import shutil

from credits_support import sum_totals
from harness import IS_CONTROL, START_MILLIS, format_records, report_result, run_isolated
from operator_support import LocalCluster


def run_case(work_directory: str) -> bool:
    archive_directory, copy_directory, rejects_path = (f"{work_directory}/{name}" for name in ("archive", "copy", "rejects.csv"))
    former = LocalCluster(work_directory, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    former.start_cluster()
    for outcome_count, uplink_bytes in enumerate((1000, 2000), 1):
        former.post_records(format_records([(1, 2, 0, 2000, START_MILLIS, uplink_bytes, 1)]))
        former.require_outcomes(outcome_count)
    former.run_tally("backup", check=True)
    former.stop_cluster()
    shutil.copytree(archive_directory, copy_directory)
    former.start_cluster()
    latest_body = format_records([(1, 1, sequence, 1001, START_MILLIS, 10, 1) for sequence in range(10)])
    if not IS_CONTROL:
        former.post_records(format_records([(1, 1, sequence, 1000, START_MILLIS, 0, 1) for sequence in range(10)]))
        former.require_outcomes(12)
    former.post_records(latest_body)
    former.require_outcomes(12 if IS_CONTROL else 22)
    former.run_tally("ledger", "rejects", "--site", "1", "--reason", "sequence_conflict", "--bill-anyway", "--output", rejects_path, check=True)
    former.run_tally("send", rejects_path, check=True)
    former_bytes = sum_totals(former)
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", copy_directory, "--from-copy", "--coordinators", "1", "--workers", "3")
    restored.start_cluster()
    restored.run_tally("cluster", "dismiss-loss", "1", "--schema-only", check=True)
    restored.post_records(latest_body)
    restored.require_outcomes(12)
    exit_code = restored.run_tally("send", rejects_path, "--publication-timeout=90s").returncode
    actual = {"former_bytes": former_bytes, "restored_bytes": sum_totals(restored), "exit_code": exit_code}
    expected = {"former_bytes": 3100, "restored_bytes": 3100, "exit_code": 0 if IS_CONTROL else 1}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
