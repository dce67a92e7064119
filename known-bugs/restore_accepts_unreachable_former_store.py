"""The archive moves while its former store is unreachable, and that store returns only after the cluster is lost.
It has no marker, so a restore accepts it and lacks the later records.

--control keeps the former store reachable."""
import glob

from archive_support import RestoredCluster, end_outage, start_outage
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, run_isolated, wait_until


def run_case(work_directory):
    former_url, next_url = f"{work_directory}/archive-1", f"{work_directory}/archive-2"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{former_url}"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    if not IS_CONTROL:
        start_outage(former_url)
    cluster.run_tally("archive", "pause", check=True)
    cluster.run_tally("archive", "enable", next_url, check=True)
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    if IS_CONTROL:
        wait_until(lambda: glob.glob(f"{former_url}/moves/*"), 60)
    cluster.kill_nodes(*cluster.get_names())
    if not IS_CONTROL:
        end_outage(former_url)
    exit_code = RestoredCluster(work_directory).restore_archive(former_url, check=False).returncode
    return report_result("the restore refuses the former store", f"exit_code={exit_code}", exit_code != 0)


run_isolated(run_case)
