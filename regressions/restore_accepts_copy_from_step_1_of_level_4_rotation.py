"""The authority is rotated at feature level 4, with the store available, and the cluster is finalized afterwards. A restore gets the copy of the credentials from between steps 1 and 2.
docs/security.md, step 6: "A restore refuses a copy from before step 2, if the cluster has run at feature level 5 since."

--control uses the copy from before step 1. --level-5 finalizes before the rotation."""
import sys
import time

from archive_support import RestoredCluster
from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from level_4_support import finalize_upgrade, start_at_level_4
from stress_support import StressCluster, copy_credentials, post_usage


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True, quiet=True)
    start_at_level_4(cluster)
    if "--level-5" in sys.argv:
        finalize_upgrade(cluster)
    copies = [copy_credentials(cluster, f"{work_directory}/before-start")]
    for arguments in (("start",), ("switch", "--lock-out-clients"), ("finish", "--lock-out-clients")):
        require_condition(wait_until(lambda: cluster.run_tally("credentials", "rotate-authority", *arguments, quiet=True).returncode == 0, 60), f"{arguments} failed")
        copies.append(copy_credentials(cluster, f"{work_directory}/after-{arguments[0]}"))
    finalize_upgrade(cluster)
    cluster.run_tally("credentials", "revoke", "--site", "2", check=True)
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 0) == 200, 30), "site 1 cannot send")
    # A node checks its credential file every 5 s.
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 1, credential_directory=copies[0]) != 200, 10), "the retired authority is still trusted")
    time.sleep(3)
    cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    restored = RestoredCluster(work_directory)
    if restored.restore_archive(archive_directory, "--credentials", copies[0 if IS_CONTROL else 1], "--workers", "2", "--coordinators", "1", check=False).returncode != 0:
        return report_result("a refusal", "a refusal", True)
    restored.start_cluster()
    cluster.directory, cluster.addresses = restored.directory, restored.addresses
    require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, 2) == 200, 60), "the restored cluster accepts no input")
    actual = {"retired_credential_sends": post_usage(cluster, "site/1", 1, 3, credential_directory=copies[0]) == 200,
              "revoked_site_sends": post_usage(cluster, "site/2", 2, 0, credential_directory=copies[0]) == 200,
              "current_site_fails": post_usage(cluster, "site/1", 1, 4, credential_directory=copies[3], authority_directory=copies[3]) != 200}
    return report_result("a refusal", f"restore_code=0 {actual}", False)


run_isolated(run_case)
