"""A keyed function depends on the order of records. resolve-fork keeps that order, and so the published totals.
--control restores nothing."""
from harness import IS_CONTROL, Cluster, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,key,new_price,bytes\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "PricedUsageJob") + "settings { checkpoint_interval_millis = 600000 }")
    cluster.start_cluster()
    cluster.back_up_coordinator()
    for index, line in enumerate(("1,1,0,7,1,0", "2,1,0,7,0,100", "1,1,1,7,5,0", "2,1,1,7,0,100")):
        cluster.post_records(f"{HEADER}{line}\n", names=[f"worker-{index % 2}"])
        cluster.require_outcomes(index + 1)
    expected_charge = cluster.read_rows("/v1/totals")[0]["charge"]
    if not IS_CONTROL:
        cluster.restore_coordinator_and_resolve_fork()
        cluster.require_outcomes(4)
    charge = cluster.read_rows("/v1/totals")[0]["charge"]
    return report_result(f"charge={expected_charge}", f"charge={charge} rejects={cluster.count_reject_reasons()} alarms={cluster.list_alarm_codes()}", charge == expected_charge)


run_isolated(run_case)
