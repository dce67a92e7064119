"""A restore loses an upgrade that appended `surcharge` during an archive pause. Neither an HTTP resend nor `tally send` may drop that field.
Both succeed once the upgrade is repeated, and a column that no version has is ignored again after `dismiss-loss --schema-only`.

--control upgrades the job before the pause."""
from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated, wait_until, write_file

HEADER = "site_id,stream_id,sequence,account,amount"


def upgrade_job(cluster):
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    former = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "EvolvingJob") + f'archive = "{archive_directory}"\n')
    former.start_cluster()
    if IS_CONTROL:
        upgrade_job(former)
    former.post_records(f"{HEADER}\n1,1,0,1,10\n")
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    if not IS_CONTROL:
        upgrade_job(former)
    former.kill_nodes(*former.get_names())

    restored = RestoredCluster(work_directory)
    restored.restore_archive(archive_directory, "--workers", "2", "--coordinators", "1")
    restored.start_cluster()
    restored.post_records(f"{HEADER}\n1,1,1,1,10\n")
    resend, path = f"{HEADER},surcharge\n1,1,2,1,10,5\n", f"{work_directory}/usage.csv"
    write_file(path, f"{HEADER},surcharge\n1,1,3,1,10,5\n")
    wait_until(lambda: restored.send_request("worker-0", "/v1/records", resend)[0] == 200, 3)
    restored.run_tally("send", path)
    if not IS_CONTROL:
        upgrade_job(restored)
    restored.post_records(resend)
    restored.run_tally("send", path, check=True)
    restored.require_outcomes(4)
    expected = [{"account": 1, "charge": 50}]
    if (actual := restored.read_rows("/v1/totals")) != expected:
        return report_result(expected, actual, False)

    restored.run_tally("cluster", "dismiss-loss", restored.loss_number, "--schema-only", check=True)
    restored.post_records(f"{HEADER},vendor\n1,1,4,1,10,x\n")
    restored.require_outcomes(5)
    actual = (restored.read_rows("/v1/totals"), "input_possibly_lost" in restored.list_alarm_codes())
    expected = ([{"account": 1, "charge": 60}], True)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
