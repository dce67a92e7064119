"""Release 0.1.0 counted one rejected flatMap record of site 1 once for each of three partitions. `audit reconcile` prints "unknown" for that site.

Site 2 has rejects only after the upgrade, so its counts are exact. --control runs everything on this release.
--write-archive, run from the root of a 0.1.0 checkout that has a copy of this directory, writes the stored cluster."""
import os
import shutil
import subprocess
import sys

from harness import IS_CONTROL, Cluster, compile_source, report_result, require_condition, run_isolated, wait_until

ARCHIVE_PATH = "regressions/flat_map_counts_of_first_release.tar.gz"


def post_amounts(cluster, site_id, first_sequence, amounts):
    rows = "".join(f"{site_id},1,{sequence},{amount}\n" for sequence, amount in enumerate(amounts, first_sequence))
    cluster.post_records(f"site_id,stream_id,sequence,amount\n{rows}")


def require_received(cluster, record_count):
    require_condition(wait_until(lambda: cluster.read_audit_totals().get("received") == record_count, 60), f"record_count={record_count} must become visible")


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=3,
                      configuration='job = "com.example.SplitRejectJob"\njob_classpath = ["job.jar"]')
    writes_archive = "--write-archive" in sys.argv
    if IS_CONTROL or writes_archive:
        shutil.copy(compile_source(work_directory, "SplitRejectJob")[0], f"{cluster.directory}/job.jar")
        cluster.start_cluster()
        post_amounts(cluster, 1, 0, [1, 1, 1, 1, -1])
        post_amounts(cluster, 2, 0, [1])
        require_received(cluster, 6)
        cluster.stop_cluster()
    else:
        subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", cluster.directory], check=True)
    if writes_archive:
        subprocess.run(["tar", "-czf", ARCHIVE_PATH, "--numeric-owner", "--exclude=.lock", "--exclude=*.json", "-C", cluster.directory, "job.jar", "data"], check=True)
        return os.path.exists(ARCHIVE_PATH)

    cluster.start_cluster()
    post_amounts(cluster, 2, 1, [-1, -1])
    require_received(cluster, 8)
    actual = [cluster.run_tally("audit", "reconcile", "--format=csv", *options, check=True).stdout.split()[1:] for options in ([], ["--by-site"])]
    total_row, site_row = ("8,5,0,0,3,0", "1,5,4,0,0,1,0") if IS_CONTROL else ("8,unknown,0,0,unknown,0", "1,5,unknown,0,0,unknown,0")
    expected = [[total_row], [site_row, "2,3,1,0,0,2,0"]]
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
