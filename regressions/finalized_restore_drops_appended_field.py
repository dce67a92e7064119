"""A cluster at feature level 4 is lost with an upgrade that appended `surcharge` during an archive pause. The restored cluster is finalized before the senders resend.
docs/backup.md, step 5: until `dismiss-loss --schema-only`, at feature level 5, neither an HTTP resend nor `tally send` may drop that field.

--control finalizes the former cluster instead."""
from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated, wait_until, write_file
from level_4_support import finalize_upgrade, start_at_level_4

HEADER = "site_id,stream_id,sequence,account,amount"
UPGRADE_ARGUMENTS = ("job", "upgrade", "--job-option", "evolved=true")


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    former = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "EvolvingJob") + f'archive = "{archive_directory}"\n')
    start_at_level_4(former)
    if IS_CONTROL:
        finalize_upgrade(former)
    former.post_records(f"{HEADER}\n1,1,0,1,10\n")
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    former.run_tally(*UPGRADE_ARGUMENTS, check=True)
    former.kill_nodes(*former.get_names())

    restored = RestoredCluster(work_directory)
    restored.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1")
    restored.start_cluster()
    finalize_upgrade(restored)
    restored.post_records(f"{HEADER}\n1,1,1,1,10\n")
    resend, path = f"{HEADER},surcharge\n1,1,2,1,10,5\n", f"{work_directory}/usage.csv"
    write_file(path, f"{HEADER},surcharge\n1,1,3,1,10,5\n")
    log_step("is_accepted:", wait_until(lambda: restored.send_request("worker-0", "/v1/records", resend)[0] == 200, 3))
    restored.run_tally("send", path)
    restored.run_tally(*UPGRADE_ARGUMENTS, check=True)
    restored.post_records(resend)
    restored.run_tally("send", path)
    restored.require_outcomes(4)
    expected, actual = [{"account": 1, "charge": 50}], restored.require_rows("/v1/totals")
    return report_result(expected, f"{actual} rejects={restored.count_reject_reasons()}", actual == expected)


run_isolated(run_case)
