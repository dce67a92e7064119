"""The manifests of the last published batches are deleted from the archive. A restore must refuse.

--control deletes nothing."""
import glob
import os
import re

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.start_cluster()
    cluster.run_tally("backup", check=True)
    earlier_paths = set(glob.glob(f"{archive_directory}/manifests/*/*"))
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    seen_batch = cluster.read_rows("/v1/status")[0]["visible_batch"]
    cluster.kill_nodes(*cluster.get_names())
    for path in [] if IS_CONTROL else set(glob.glob(f"{archive_directory}/manifests/*/*")) - earlier_paths:
        os.remove(path)

    cluster.directory = f"{work_directory}/restored"
    result = cluster.run_tally("restore", "--archive", archive_directory)
    restored = re.search(r"through batch (\d+)", result.stdout)
    return report_result(f"a refusal, or batch {seen_batch}", restored[0] if restored else result.stderr,
                         int(restored[1]) >= seen_batch if restored else "is missing" in result.stderr)


run_isolated(run_case)
