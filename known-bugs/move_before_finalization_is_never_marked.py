"""A cluster at feature level 4 moves its archive before `finalize-upgrade`. The former store is never marked, also after the finalization.
`archive verify` and `restore` accept it, and the restored cluster lacks the later records.

--control finalizes before the move."""
import glob
import subprocess

from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until
from level_4_support import finalize_upgrade, start_at_level_4


def run_case(work_directory):
    former_url = f"{work_directory}/archive-1"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{former_url}"')
    start_at_level_4(cluster)
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    if IS_CONTROL:
        finalize_upgrade(cluster)
    cluster.run_tally("archive", "pause", check=True)
    cluster.run_tally("archive", "enable", f"{work_directory}/archive-2", check=True)
    if not IS_CONTROL:
        finalize_upgrade(cluster)
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    cluster.run_tally("backup", check=True)
    wait_until(lambda: glob.glob(f"{former_url}/moves/*"), 15)
    cluster.stop_cluster()
    verify_code = subprocess.run(["bin/tally", "archive", "verify", "--archive", former_url]).returncode
    restored, billed_count = RestoredCluster(work_directory), None
    restore_code = restored.restore_archive(former_url, "--coordinators", "1", "--workers", "2", check=False).returncode
    if restore_code == 0:
        restored.start_cluster()
        restored.require_outcomes(100)
        billed_count = restored.read_audit_totals()["billed"]
    return report_result("verify and restore refuse the former store, since the cluster has published 200 records",
                         f"verify_code={verify_code} restore_code={restore_code} restored_billed_count={billed_count}", verify_code != 0 and restore_code != 0)


run_isolated(run_case)
