"""Every data directory is restored from a copy that precedes the revocation of a site's credential. A worker must not acknowledge that site's record.

The nodes run in another directory than the administrator's, as on separate hosts. --control runs `credentials revoke --upload` after the restore."""
import copy
import shutil

from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until
from stress_support import StressCluster, post_usage


def run_case(work_directory):
    cluster = StressCluster(work_directory, use_tls=True, worker_count=2, coordinator_count=1)
    cluster.run_tally("credentials", "issue", "--site", "1", check=True, quiet=True)
    administrator = copy.copy(cluster)
    administrator.directory = shutil.copytree(cluster.directory, f"{work_directory}/administrator")
    cluster.start_cluster(timeout=240)
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 0) == 200, 120), "site 1 gets no status 200 before the revocation")
    cluster.require_outcomes(1, timeout=120)
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/copy")
    cluster.start_cluster(timeout=240)
    administrator.run_tally("credentials", "revoke", "--site", "1")
    require_condition(wait_until(lambda: post_usage(cluster, "site/1", 1, 0) == 401, 120), "site 1 gets no status 401 after the revocation")
    cluster.stop_cluster()
    cluster.restore_data(f"{work_directory}/copy")
    cluster.start_cluster(check=False)
    if IS_CONTROL:
        administrator.run_tally("credentials", "revoke", "--upload", check=True)
    statuses = []

    def is_answered():
        statuses.append(post_usage(cluster, "site/1", 1, 1))
        return statuses[-1] in (200, 401)
    wait_until(is_answered, 30)
    return report_result("a status other than 200", f"status={statuses[-1]}", statuses[-1] != 200)


run_isolated(run_case)
