"""A restore without --credentials replaces the authority. Site 2 is revoked afterwards. A second restore must refuse the copy of the first authority, with which site 2 would send again.

docs/backup.md says that --credentials "applies every archived revocation". --control gives the first restore --credentials too."""
import time

from archive_support import RestoredCluster
from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster, copy_credentials, post_usage


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True, quiet=True)
    cluster.start_cluster()
    require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, 0) == 200, 30), "the gateway cannot send")
    cluster.run_tally("backup", check=True)
    saved_directory = copy_credentials(cluster, f"{work_directory}/saved")

    def restore_cluster(name: str, sequence: int, *options: str) -> bool:
        cluster.stop_cluster()
        restored = RestoredCluster(work_directory, name)
        result = restored.restore_archive(archive_directory, *options, "--workers", "2", "--coordinators", "1", check=False)
        if result.returncode != 0:
            require_condition(result.returncode == 2 and "a later authority has replaced that of --credentials" in result.stderr, f"the restore failed for another reason: {result.stderr}")
            return False
        restored.start_cluster()
        cluster.directory, cluster.addresses = restored.directory, restored.addresses
        require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, sequence) == 200, 60), "the restored cluster accepts no input")
        return True

    require_condition(restore_cluster("first", 1, *(("--credentials", saved_directory) if IS_CONTROL else ())), "the first restore failed")
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True, quiet=True)
    current_directory = copy_credentials(cluster, f"{work_directory}/current")
    cluster.run_tally("credentials", "revoke", "--site", "2", check=True)
    time.sleep(3)
    require_condition(post_usage(cluster, "site/2", 2, 0, credential_directory=saved_directory) != 200, "the first restored cluster accepts the revoked site")
    cluster.run_tally("backup", check=True)
    if not restore_cluster("second", 2, "--credentials", saved_directory):
        return report_result("a refusal", "a refusal", True)
    actual = {"revoked_site_sends": post_usage(cluster, "site/2", 2, 0, credential_directory=saved_directory) == 200,
              "current_site_is_refused": post_usage(cluster, "site/1", 1, 3, credential_directory=current_directory) != 200}
    return report_result(f"a refusal, or {dict.fromkeys(actual, False)}", f"restore_code=0 {actual}", not any(actual.values()))


run_isolated(run_case)
