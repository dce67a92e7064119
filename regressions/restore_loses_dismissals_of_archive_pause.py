"""Records before min_event_time are rejected, one before an archive pause and one during it, and the operator dismisses both during the pause. After a restore, an upgrade lowers that limit,
and the sites resend. No record whose dismissal succeeded may be billed. The earlier reject's dismissal must succeed, and only the later one may be refused.

--control lets the archive catch up before the loss."""
import datetime
import os

from archive_support import RestoredCluster
from clients_support import read_current_totals
from harness import Cluster, IS_CONTROL, START_MILLIS, create_records, format_records, report_result, require_condition, run_isolated, wait_until

DAY_MILLIS = 86_400_000
OLD_RECORD_BODIES = {site_id: format_records([(site_id, 1, 0, 2000, START_MILLIS - 4 * DAY_MILLIS, 10, 100)]) for site_id in (2, 3)}


def run_case(work_directory):
    archive_directory, min_event_date = f"{work_directory}/archive", datetime.date.today() - datetime.timedelta(days=2)
    former = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'archive = "{archive_directory}"\njob_options.min_event_time = "{min_event_date}"')
    former.start_cluster()
    former.post_records(format_records(create_records(0, 1)), timeout=120)
    former.post_records(OLD_RECORD_BODIES[3], timeout=120)
    former.require_outcomes(2, timeout=120)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    former.post_records(OLD_RECORD_BODIES[2], timeout=120)
    require_condition(wait_until(lambda: former.read_rows("/v1/rejects?site_id=2"), 120), "the record of site_id=2 was not rejected")
    former.run_tally("ledger", "dismiss", "--site", "3", check=True)
    dismissal = former.run_tally("ledger", "dismiss", "--site", "2")
    is_refused = dismissal.returncode != 0
    require_condition(not is_refused or "a restore would lose" in dismissal.stderr, f"the dismissal failed: {dismissal.stderr}")
    if IS_CONTROL:
        former.run_tally("archive", "resume", check=True)
        former.run_tally("backup", check=True)
    former.stop_cluster()

    restored = RestoredCluster(work_directory)
    restored.restore_archive(archive_directory, "--coordinators", "1", "--workers", "2")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", "--after-batch", str(restored.last_batch))
    restored.start_cluster()
    restored.run_tally("job", "upgrade", "--job-option", "min_event_time=2020-01-01", check=True)
    if os.path.exists(rescued_path := f"{work_directory}/rescued/records.csv"):
        restored.run_tally("send", rescued_path)
    for body in OLD_RECORD_BODIES.values():
        restored.post_records(body, timeout=120)
    billed_count = read_current_totals(restored)["billed"]
    expected_count = 2 if is_refused and not IS_CONTROL else 1
    return report_result(f"billed={expected_count}", f"billed={billed_count}", billed_count == expected_count)


run_isolated(run_case)
