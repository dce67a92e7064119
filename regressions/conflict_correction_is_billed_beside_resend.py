"""During an archive pause, a site reuses 10 ids with other values, and the operator exports those conflicts with --bill-anyway and sends them.
After a restore by the steps of docs/backup.md, the site resends its latest records, which now get the ids.
Once the rescued records are sent and the open conflicts are billed, each value must count once.

--control lets the archive catch up before the loss."""
import collections

from clients_support import read_current_totals
from harness import IS_CONTROL, START_MILLIS, format_records, report_result, run_isolated
from operator_support import LocalCluster


def bill_conflicts(cluster, path):
    cluster.run_tally("ledger", "rejects", "--site", "1", "--reason", "sequence_conflict", "--bill-anyway", "--output", path, check=True)
    cluster.run_tally("send", path, "--publication-timeout", "1s")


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
    bill_conflicts(former, f"{work_directory}/rejects.csv")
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
    read_current_totals(restored)
    bill_conflicts(restored, f"{work_directory}/later-rejects.csv")
    read_current_totals(restored)
    expected = {999: 0, 2000: 1, 1000: 100, 1001: 100}
    actual = collections.Counter()
    for row in restored.read_rows("/v1/totals"):
        actual[int(row["subscriber_id"])] += int(row["uplink_bytes"])
    return report_result(expected, dict(actual), actual == expected)


run_isolated(run_case)
