"""During an archive pause, a site reuses 10 ids with other values, and the operator bills those conflicts with --bill-anyway.
After a restore by the steps of docs/backup.md, the site resends its latest records, which now get the ids. `tally send` bills their rescued corrections too.

--control lets the archive catch up before the loss."""
import time

from harness import IS_CONTROL, START_MILLIS, format_records, log_step, read_file, report_result, run_isolated
from operator_support import LocalCluster, sum_rows


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    former = LocalCluster(work_directory, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    former.start_cluster()
    former.post_records(format_records([(2, 1, 0, 2000, START_MILLIS, 1, 1)]))
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    former.post_records(format_records([(1, 1, sequence, 1000, START_MILLIS, 10, 1) for sequence in range(10)]))
    former.require_outcomes(11)
    reused_body = format_records([(1, 1, sequence, 1001, START_MILLIS, 10, 1) for sequence in range(10)])
    former.post_records(reused_body)
    former.require_outcomes(21)
    former.run_tally("ledger", "rejects", "--site", "1", "--reason", "sequence_conflict", "--bill-anyway", "--output", f"{work_directory}/rejects.csv", check=True)
    former.run_tally("send", f"{work_directory}/rejects.csv", "--publication-timeout", "1s")
    former.require_outcomes(31)
    expected = sum_rows(former.read_rows("/v1/totals"))
    if IS_CONTROL:
        former.run_tally("archive", "resume", check=True)
        former.run_tally("backup", check=True)
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", archive_directory, "--coordinators", "1", "--workers", "3")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", *([] if IS_CONTROL else ["--after-batch", "1"]), check=True)
    restored.start_cluster()
    restored.post_records(reused_body)
    restored.require_outcomes(11)
    restored.run_tally("send", f"{work_directory}/rescued/records.csv")
    restored.run_tally("cluster", "dismiss-loss", "1", check=True)
    time.sleep(3)
    restored.run_tally("audit", "reconcile")
    log_step(f"rejects={restored.count_reject_reasons()} rescued_row_count={len(read_file(f'{work_directory}/rescued/records.csv').splitlines()) - 1}")
    actual = sum_rows(restored.read_rows("/v1/totals"))
    return report_result(dict(expected), dict(actual), actual == expected)


run_isolated(run_case)
