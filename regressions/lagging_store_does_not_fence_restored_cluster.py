"""A twice restored cluster's store falls back to replicas that end with each of the cluster's earlier claims and batches. None may fence it.

--control keeps the store."""
import shutil
import time

from archive_support import RestoredCluster
from credits_support import post_usage, start_cluster
from harness import IS_CONTROL, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    replica_directories: list[str] = []

    def create_replica() -> None:
        replica_directories.append(f"{work_directory}/replica-{len(replica_directories)}")
        shutil.copytree(archive_directory, replica_directories[-1])

    cluster = start_cluster(work_directory)
    post_usage(cluster, 0, 1)
    cluster.run_tally("backup", check=True)
    for sequence, name in enumerate(("first", "second"), start=1):
        cluster.stop_cluster()
        create_replica()
        cluster = RestoredCluster(work_directory, name)
        cluster.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1")
        create_replica()
        cluster.start_cluster()
        post_usage(cluster, sequence, 10)
    cluster.stop_cluster()
    create_replica()
    cluster.start_cluster()
    post_usage(cluster, 3, 10)
    is_fenced = False
    for replica_directory in [] if IS_CONTROL else replica_directories:
        shutil.move(archive_directory, replica_directory + "-replaced")
        shutil.move(replica_directory, archive_directory)
        require_condition(wait_until(lambda: {"archive_unavailable", "archive_fenced"} & set(cluster.list_alarm_codes()), 60), "no archive alarm")
        time.sleep(3)
        is_fenced |= "archive_fenced" in cluster.require_alarm_codes()
    return report_result("is_fenced=False", f"is_fenced={is_fenced}", not is_fenced)


run_isolated(run_case)
