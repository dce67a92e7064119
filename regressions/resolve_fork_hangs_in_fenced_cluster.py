"""A restore has fenced the cluster, and its coordinators then lose their disks. `resolve-fork` must report the resolution,
and history_unverified must not name a running ledger node. --control rehearses the restore, which fences nothing."""
from archive_support import RestoredCluster
from harness import IS_CONTROL, Cluster, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory: str) -> bool:
    archive = f"{work_directory}/archive"
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'batch_interval = 200ms\narchive = "{archive}"\n')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    RestoredCluster(work_directory).run_tally("restore", "--archive", archive, "--base-port", "8000", *(("--rehearse",) if IS_CONTROL else ()), check=True)
    require_condition(IS_CONTROL or wait_until(lambda: "archive_fenced" in cluster.list_alarm_codes(), 30), "the cluster is not fenced")
    cluster.kill_nodes(*cluster.get_names())
    cluster.delete_data("coordinator-0")
    cluster.start_cluster(check=False)
    result = cluster.run_tally("cluster", "resolve-fork", "--yes", "--timeout", "30s")
    # A leader raises history_unverified only after 10 s.
    wait_until(lambda: "history_unverified" in cluster.list_alarm_codes(), 15)
    alarm_codes = cluster.require_alarm_codes()
    log_step(alarm_codes)
    actual = {"reports_unresolved_fork": result.returncode != 0 or "is not resolved" in result.stderr,
              "history_forked": "history_forked" in alarm_codes, "history_unverified": "history_unverified" in alarm_codes}
    return report_result(dict.fromkeys(actual, False), actual, not any(actual.values()))


run_isolated(run_case)
