"""A restore fences a cluster whose next batch has a publish intent, but no manifest. No reader has seen that batch, and the restore lacks it.
`GET /v1/status` must not name that batch as published.

--control fences an idle cluster."""
import signal

from archive_support import RestoredCluster, end_outage, read_visible_batch, start_outage
from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    url = f"{work_directory}/archive"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{url}"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    visible_batch = read_visible_batch(cluster)
    start_outage(url)
    if not IS_CONTROL:
        cluster.post_records(format_records(create_records(100, 200)))
    require_condition(wait_until(lambda: "archive_unavailable" in cluster.list_alarm_codes(), 30), "the cluster has not noticed the outage")
    require_condition(read_visible_batch(cluster) == visible_batch, "a batch was published during the outage")
    cluster.signal_nodes(signal.SIGSTOP, "coordinator-0")
    end_outage(url)
    restored = RestoredCluster(work_directory)
    restored.restore_archive(url, "--workers", "2", "--coordinators", "1")
    cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
    require_condition(wait_until(lambda: "archive_fenced" in cluster.list_alarm_codes(), 30), "the cluster is not fenced")
    reported_batch = cluster.get_leader_status()["published_batch"]
    return report_result(f"published_batch={visible_batch}; the restore has batch {restored.last_batch}", f"published_batch={reported_batch}", reported_batch == visible_batch)


run_isolated(run_case)
