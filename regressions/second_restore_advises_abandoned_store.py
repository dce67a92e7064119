"""A cluster is restored with --from-copy, publishes, and is lost before its first backup. A restore from the store that it wrote to must be accepted,
and one from a copy of that store must name it. Before that cluster's first batch, a refusal must not advise the original. --control takes a backup first."""
import re
import subprocess

from archive_support import RestoredCluster
from credits_support import post_usage, start_cluster, sum_totals
from harness import IS_CONTROL, report_result, run_isolated, wait_until

LAYOUT_OPTIONS = ("--coordinators", "1", "--workers", "2")


def run_case(work_directory: str) -> bool:
    cluster = start_cluster(work_directory)
    post_usage(cluster, 0, 100)
    cluster.stop_cluster()
    replica = f"{work_directory}/replica"
    subprocess.run(["cp", "-a", f"{work_directory}/archive", replica], check=True)
    first = RestoredCluster(work_directory, "first")
    # 300000 is the longest interval that the built-in ledger selects by itself, for a large state.
    first.restore_archive(replica, "--from-copy", "--set", f"checkpoint_interval_millis={2000 if IS_CONTROL else 300000}", *LAYOUT_OPTIONS)
    early_error = RestoredCluster(work_directory, "early").restore_archive(replica, *LAYOUT_OPTIONS, check=False).stderr
    first.start_cluster()
    post_usage(first, 1, 5)
    if IS_CONTROL:
        first.run_tally("backup", check=True)
    first.kill_nodes(*first.get_names())
    subprocess.run(["cp", "-a", replica, f"{replica}-copy"], check=True)
    copy_error = RestoredCluster(work_directory, "copy").restore_archive(f"{replica}-copy", *LAYOUT_OPTIONS, check=False).stderr
    second = RestoredCluster(work_directory, "second")
    result = second.restore_archive(replica, *LAYOUT_OPTIONS, check=False)
    if result.returncode != 0:
        second.restore_archive(re.search(r"To replace the cluster, restore from (\S+),", result.stderr)[1], *LAYOUT_OPTIONS)
    second.start_cluster()
    wait_until(lambda: second.read_rows("/v1/totals") is not None, 60)
    actual = {"is_refused": result.returncode != 0, "uplink_bytes": sum_totals(second),
              "early_refusal_names_claim": "A later restore has claimed" in early_error, "copy_refusal_names_replica": f"restore from {replica}," in copy_error}
    expected = {"is_refused": False, "uplink_bytes": 105, "early_refusal_names_claim": True, "copy_refusal_names_replica": True}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
