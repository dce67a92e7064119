"""`restore --ignore-move` restores a store that the cluster has left. The restored cluster bills on in that store, which `archive verify` and a second restore then accept.

--control does not move the archive."""
import glob
import subprocess

from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    former_url = f"{work_directory}/archive-1"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{former_url}"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    if not IS_CONTROL:
        cluster.run_tally("archive", "pause", check=True)
        cluster.run_tally("archive", "enable", f"{work_directory}/archive-2", check=True)
        require_condition(wait_until(lambda: glob.glob(f"{former_url}/moves/*"), 60), "the former store has no move marker")
    cluster.post_records(format_records(create_records(100, 150)))
    cluster.require_outcomes(150)
    cluster.stop_cluster()
    restored = RestoredCluster(work_directory)
    restored.restore_archive(former_url, "--ignore-move")
    restored.start_cluster()
    restored.post_records(format_records(create_records(100, 200)))
    require_condition(wait_until(lambda: restored.read_audit_totals().get("billed") == 200, 60), "the restored cluster has not billed 200 records")
    restored.stop_cluster()
    verify_code = subprocess.run(["bin/tally", "archive", "verify", "--archive", former_url]).returncode
    restore_code = RestoredCluster(work_directory, "second").restore_archive(former_url, check=False).returncode
    return report_result("verify_code=0 restore_code=0", f"verify_code={verify_code} restore_code={restore_code}", verify_code == 0 and restore_code == 0)


run_isolated(run_case)
