"""A cluster at feature level 4 is lost with an upgrade that appended `surcharge`, and is restored. Both workers of the restored cluster lose their disks before it is finalized.
docs/backup.md, step 5: "If you finalize the upgrade of a cluster that was restored at level 4, these refusals start then", so no resend may drop that field.

--control finalizes before the loss of the disks."""
from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until
from level_4_support import finalize_upgrade, start_at_level_4

HEADER = "site_id,stream_id,sequence,account,amount"
UPGRADE_ARGUMENTS = ("job", "upgrade", "--job-option", "evolved=true")


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    former = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "EvolvingJob") + f'archive = "{archive_directory}"\n')
    start_at_level_4(former)
    former.post_records(f"{HEADER}\n1,1,0,1,10\n")
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True, quiet=True)
    former.run_tally(*UPGRADE_ARGUMENTS, check=True)
    former.kill_nodes(*former.get_names())
    restored = RestoredCluster(work_directory)
    restored.restore_archive(archive_directory, "--workers", "3", "--coordinators", "1")
    restored.start_cluster()
    restored.post_records(f"{HEADER}\n1,1,1,1,10\n")
    restored.require_outcomes(2)
    require_condition(restored.wait_for_replication(), "the cluster is not fully replicated")
    if IS_CONTROL:
        finalize_upgrade(restored)
    restored.kill_nodes("worker-0", "worker-1")
    restored.delete_data("worker-0", "worker-1")
    restored.start_cluster()
    require_condition(wait_until(lambda: "Possible loss 2" in str(restored.get_leader_status().get("alarm_details")), 30), "no second loss was logged")
    require_condition(restored.wait_for_replication(), "the cluster is not repaired")
    finalize_upgrade(restored)
    resend = f"{HEADER},surcharge\n1,1,2,1,10,5\n"
    log_step("is_accepted:", wait_until(lambda: restored.send_request("worker-0", "/v1/records", resend)[0] == 200, 8))
    restored.run_tally(*UPGRADE_ARGUMENTS, check=True)
    restored.post_records(resend)
    restored.require_outcomes(3)
    expected, actual = [{"account": 1, "charge": 35}], restored.read_rows("/v1/totals")
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
