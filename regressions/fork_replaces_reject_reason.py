"""An open reject keeps its reason across a fork's resolution.

--control restores nothing."""
from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration="settings { checkpoint_interval_millis = 600000 }")
    cluster.start_cluster()
    cluster.back_up_coordinator()
    cluster.post_records(format_records([(1, 1, 0, 1000, START_MILLIS, 1 << 55, 0)]))
    cluster.require_outcomes(1)
    if not IS_CONTROL:
        cluster.restore_coordinator_and_resolve_fork()
        cluster.require_outcomes(1)
    reasons = list(cluster.count_reject_reasons())
    return report_result("reasons=['volume_too_large']", f"reasons={reasons}", reasons == ["volume_too_large"])


run_isolated(run_case)
