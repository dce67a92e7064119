"""One Parquet file has several batches, and retention has deleted the first ones from the archive. The last manifest is lost, so a restore moves that file to abandoned-records/.
`records get` must list their records, which are billed, after the next export.

--control keeps the last manifest."""
import glob
import os
import time

from archive_support import RestoredCluster
from credits_support import list_records, post_usage, start_cluster, sum_totals
from harness import IS_CONTROL, report_result, run_isolated, wait_until


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    former = start_cluster(work_directory, 'job = "period-totals"\nsettings { archive_retention_millis = 1000, checkpoint_interval_millis = 1000 }\n')
    # The export's checkpoint holds retention back until the next export.
    post_usage(former, 0, 1)
    former.run_tally("records", "export", check=True)
    post_usage(former, 1, 10)
    block_path = max(glob.glob(f"{archive_directory}/blocks/*/*"))
    post_usage(former, 2, 100)
    # A backup starts at the latest checkpoints.
    time.sleep(3)
    former.run_tally("backup", check=True)
    post_usage(former, 3, 1000)
    former.run_tally("records", "export", check=True)
    is_expired = wait_until(lambda: not os.path.exists(block_path), 30)
    former.stop_cluster()
    if not IS_CONTROL:
        for name in ("manifests", "receipts"):
            os.remove(max(glob.glob(f"{archive_directory}/{name}/*/*")))
    restored = RestoredCluster(work_directory)
    restored.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1")
    restored.start_cluster()
    restored.require_outcomes(3)
    restored.run_tally("records", "export")
    total = sum_totals(restored)
    exit_code, rows = list_records(restored, "1")
    listed_total = sum(int(row["uplink_bytes"]) for row in rows)
    return report_result(f"listed_total={total}", f"listed_total={listed_total} exit_code={exit_code} is_expired={is_expired}", listed_total == total)


run_isolated(run_case)
