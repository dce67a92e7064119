"""A new cluster is lost as soon as `cluster start` has returned, before its first batch. Its restore must have feature level 5."""
from archive_support import RestoredCluster
from carrier_support import SIZE_OPTIONS, create_cluster
from harness import report_result, run_isolated


def run_case(work_directory):
    cluster = create_cluster(work_directory)
    cluster.start_cluster()
    cluster.kill_nodes(*cluster.get_names())
    restored = RestoredCluster(work_directory)
    restored.restore_archive(f"{work_directory}/archive", *SIZE_OPTIONS)
    restored.start_cluster()
    level = restored.read_metric("coordinator-0", "feature_level")
    return report_result("feature_level=5", f"feature_level={level}", level == 5)


run_isolated(run_case)
