"""At feature level 4, the authority is rotated during an outage of the store. After the outage and a backup, `restore --credentials` gets a copy from before the rotation.
docs/security.md says that a restore refuses such a copy.

--control runs at level 5, where the revocation list names the retired authority."""
import time

from archive_support import RestoredCluster, end_outage, start_outage
from credits_support import start_level_4_cluster
from harness import report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster, copy_credentials, post_usage


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True, quiet=True)
    start_level_4_cluster(cluster)
    require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, 0) == 200, 30), "the gateway cannot send")
    cluster.run_tally("backup", check=True)
    old_directory = copy_credentials(cluster, f"{work_directory}/before-rotation")
    start_outage(archive_directory)
    for step in ("start", "switch", "finish"):
        cluster.run_tally("credentials", "rotate-authority", step, "--lock-out-clients", check=True)
    # If the outage ends at once, a list of the unfinished rotation can still reach the store, and the restore refuses.
    time.sleep(12)
    end_outage(archive_directory)
    cluster.run_tally("credentials", "revoke", "--site", "2", check=True)
    # The coordinator retries the upload of its revocation list.
    time.sleep(6)
    cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    restored = RestoredCluster(work_directory)
    if restored.restore_archive(archive_directory, "--credentials", old_directory, "--workers", "2", "--coordinators", "1", check=False).returncode != 0:
        return report_result("a refusal", "a refusal", True)
    restored.start_cluster()
    cluster.directory, cluster.addresses = restored.directory, restored.addresses
    is_accepted = wait_until(lambda: post_usage(cluster, "site/2", 2, 0, credential_directory=old_directory) == 200, 30)
    return report_result("a refusal, or revoked_site_sends=False", f"restore_code=0 revoked_site_sends={is_accepted}", not is_accepted)


run_isolated(run_case)
