"""The credentials directory is saved as docs/backup.md says. The authority is rotated during an outage of the store. After the outage, site 2 is revoked and a backup is taken.
`restore --credentials` then gets the saved copy.

docs/security.md says that a restore refuses a copy from before the step switch. --control leaves the outage out."""
import time

from archive_support import RestoredCluster, end_outage, start_outage
from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster, copy_credentials, post_usage


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True, quiet=True)
    cluster.start_cluster()
    require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, 0) == 200, 30), "the gateway cannot send")
    cluster.run_tally("backup", check=True)
    old_directory = copy_credentials(cluster, f"{work_directory}/before-rotation")
    if not IS_CONTROL:
        start_outage(archive_directory)
    for step in ("start", "switch", "finish"):
        cluster.run_tally("credentials", "rotate-authority", step, "--lock-out-clients", check=True)
    if not IS_CONTROL:
        end_outage(archive_directory)
    new_directory = copy_credentials(cluster, f"{work_directory}/after-rotation")
    cluster.run_tally("credentials", "revoke", "--site", "2", check=True)
    time.sleep(6)
    require_condition(post_usage(cluster, "site/2", 2, 0, credential_directory=old_directory) != 200, "the former cluster accepts the retired authority")
    cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    restored = RestoredCluster(work_directory)
    result = restored.restore_archive(archive_directory, "--credentials", old_directory, "--workers", "2", "--coordinators", "1", check=False)
    if result.returncode != 0:
        return report_result("a refusal", "a refusal", True)
    restored.start_cluster()
    cluster.directory, cluster.addresses = restored.directory, restored.addresses
    require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, 1) == 200, 60), "the restored cluster accepts no input")
    actual = {"revoked_site_of_retired_authority_sends": post_usage(cluster, "site/2", 2, 0, credential_directory=old_directory) == 200,
              "current_site_is_refused": post_usage(cluster, "site/1", 1, 2, credential_directory=new_directory) != 200}
    return report_result(f"a refusal, or {dict.fromkeys(actual, False)}", f"restore_code=0 {actual}", not any(actual.values()))


run_isolated(run_case)
