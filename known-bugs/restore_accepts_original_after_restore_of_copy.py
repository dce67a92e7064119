"""A cluster is restored with --from-copy while the original store is unreachable, and publishes to the copy. The original store returns.
Nothing in it shows that restore, so a second restore accepts it and lacks the later batches.

--control runs the first restore on the original store."""
import subprocess

from archive_support import RestoredCluster, end_outage, start_outage
from credits_support import post_usage, start_cluster, sum_totals
from harness import IS_CONTROL, report_result, run_isolated, wait_until

LAYOUT_OPTIONS = ("--coordinators", "1", "--workers", "2")


def run_case(work_directory: str) -> bool:
    original_url, copy_url = f"{work_directory}/archive", f"{work_directory}/archive-copy"
    cluster = start_cluster(work_directory)
    post_usage(cluster, 0, 100)
    cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    first = RestoredCluster(work_directory, "first")
    if IS_CONTROL:
        first.restore_archive(original_url, *LAYOUT_OPTIONS)
    else:
        subprocess.run(["cp", "-a", original_url, copy_url], check=True)
        start_outage(original_url)
        first.restore_archive(copy_url, "--from-copy", *LAYOUT_OPTIONS)
    first.start_cluster()
    post_usage(first, 1, 5)
    first.kill_nodes(*first.get_names())
    if not IS_CONTROL:
        end_outage(original_url)
    second = RestoredCluster(work_directory, "second")
    expected = "a refusal, or uplink_bytes=105"
    if second.restore_archive(original_url, *LAYOUT_OPTIONS, check=False).returncode != 0:
        return report_result(expected, "a refusal", True)
    second.start_cluster()
    wait_until(lambda: second.read_rows("/v1/totals") is not None, 60)
    total = sum_totals(second)
    return report_result(expected, f"uplink_bytes={total}", total == 105)


run_isolated(run_case)
