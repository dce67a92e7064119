"""The archive loses its last manifest with its receipt, so a restore ends at an earlier batch, as docs/backup.md describes. `records export` had exported the lost batch.

`records get` must add up to the restored totals, and a record that is not billed must not be credited. --control runs the export before the lost batch."""
import glob
import os

from archive_support import RestoredCluster
from credits_support import list_records, post_usage, start_cluster, sum_totals
from harness import IS_CONTROL, USAGE_HEADER, report_result, run_isolated


def run_case(work_directory):
    former = start_cluster(work_directory)
    post_usage(former, 0, 1)
    former.run_tally("backup", check=True)
    if IS_CONTROL:
        former.run_tally("records", "export", check=True)
    post_usage(former, 1, 1000)
    if not IS_CONTROL:
        former.run_tally("records", "export", check=True)
    former.stop_cluster()
    for name in ("manifests", "receipts"):
        os.remove(max(glob.glob(f"{work_directory}/archive/{name}/*/*")))
    restored = RestoredCluster(work_directory)
    restored.restore_archive(f"{work_directory}/archive", "--workers", "2", "--coordinators", "1")
    restored.start_cluster()
    restored.post_records(f"{USAGE_HEADER}2,1,0,1,2026-01-10T09:00:00Z,20,0\n")
    restored.require_outcomes(2)
    total = sum_totals(restored)
    listed_total = sum(int(row["uplink_bytes"]) for row in list_records(restored, "1")[1])
    restored.run_tally("records", "reverse", "1", "1", "1")
    actual = {"total": total, "listed_total": listed_total, "total_after_reversal": sum_totals(restored), "export_code": restored.run_tally("records", "export").returncode}
    restored.run_tally("archive", "verify")
    expected = {"total": 21, "listed_total": 21, "total_after_reversal": 21, "export_code": 0}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
