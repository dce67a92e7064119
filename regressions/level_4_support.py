"""Local clusters that run at feature level 4, as after an upgrade from release 0.4.0."""
import os

from harness import require_condition, wait_until


def start_at_level_4(cluster):
    cluster.start_nodes("coordinator-0")
    os.remove(f"{cluster.directory}/run/first-start")
    cluster.start_cluster()
    require_condition(wait_until(lambda: cluster.read_metric("coordinator-0", "feature_level") == 4, 30), "the cluster lacks feature_level=4")


def finalize_upgrade(cluster):
    cluster.run_tally("cluster", "finalize-upgrade", check=True)
    require_condition(wait_until(lambda: all(cluster.read_metric(name, "feature_level") == 5 for name in cluster.get_names()), 30), "a node lacks feature_level=5")
