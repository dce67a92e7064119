"""A site is revoked during an outage of the store, and the cluster is lost before that outage ends.
After `restore --credentials` with a copy from before the revocation, the site can send again.

--control has no outage."""
from archive_support import RestoredCluster, end_outage, start_outage
from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster, copy_credentials, post_usage


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    cluster.run_tally("credentials", "issue", "--site", "1-2", check=True, quiet=True)
    cluster.start_cluster()
    require_condition(wait_until(lambda: post_usage(cluster, "gateway/default", 1, 0) == 200, 30), "the gateway cannot send")
    cluster.run_tally("backup", check=True)
    credential_directory = copy_credentials(cluster, f"{work_directory}/before-revocation")
    if not IS_CONTROL:
        start_outage(archive_directory)
    cluster.run_tally("credentials", "revoke", "--site", "2", check=True)
    if IS_CONTROL:
        cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    if not IS_CONTROL:
        end_outage(archive_directory)
    restored = RestoredCluster(work_directory)
    restored.restore_archive(archive_directory, "--credentials", credential_directory, "--workers", "2", "--coordinators", "1")
    restored.start_cluster()
    cluster.directory, cluster.addresses = restored.directory, restored.addresses
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 1, credential_directory=credential_directory) == 200, 60), "the valid site cannot send")
    status = post_usage(cluster, "site/2", 2, 0, credential_directory=credential_directory)
    return report_result("the revoked site's status is not 200", f"status={status}", status != 200)


run_isolated(run_case)
