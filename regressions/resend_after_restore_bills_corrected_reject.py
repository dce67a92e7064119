"""During an archive pause, a site's clock is ahead, so its 100 records are rejected. The operator corrects their times with --allow-unarchived, and they are billed.
After a restore by the steps of docs/backup.md, the site's resend is no longer in the future, and must not be billed beside the rescued corrections.
Half of the records are resent before those corrections, and all of them afterwards.

--control lets the archive catch up before the loss. max_future_time=PT10S only shortens the wait; the default is a day."""
import csv
import time

from harness import IS_CONTROL, format_records, read_file, report_result, require_condition, run_isolated, wait_until
from operator_support import LocalCluster, count_billed_records

OMISSION_TEXTS = ("50 corrections were left out", "site_id=1 stream_id=1 sequence=25 count=50", "either billed", "dismissed and then deleted")


def correct_event_times(path, event_time):
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(row | {"event_time": event_time} for row in rows)


def run_case(work_directory):
    archive_directory = f"{work_directory}/archive"
    former = LocalCluster(work_directory, coordinator_count=1, configuration=f'archive = "{archive_directory}"\njob_options.max_future_time = "PT10S"')
    former.start_cluster()
    former.post_records(format_records([(2, 1, 0, 2000, int(time.time() * 1000), 1, 1)]))
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    now_millis = int(time.time() * 1000)
    records = [(1, 1, sequence, 1000, now_millis + 25_000, 10, 100) for sequence in range(100)]
    site_body = format_records(records)
    former.post_records(site_body)
    former.require_outcomes(101)
    require_condition(former.read_audit_totals()["rejected"] == 100, "the site's records were not rejected")
    former.run_tally("ledger", "rejects", "--allow-unarchived", "--output", f"{work_directory}/rejects.csv", check=True)
    correct_event_times(f"{work_directory}/rejects.csv", now_millis)
    former.run_tally("send", f"{work_directory}/rejects.csv", "--publication-timeout", "1s")
    require_condition(wait_until(lambda: count_billed_records(former) == 101, 30), "the corrections were not billed")
    if IS_CONTROL:
        former.run_tally("archive", "resume", check=True)
        former.run_tally("backup", check=True)
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", archive_directory, "--coordinators", "1", "--workers", "3")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", *([] if IS_CONTROL else ["--after-batch", "1"]), check=True)
    restored.start_cluster()
    time.sleep(max(0, now_millis / 1000 + 25 - time.time()))
    restored.post_records(format_records(records[25:75]))
    if not IS_CONTROL:
        restored.require_outcomes(51)
        status, _ = restored.send_request("worker-0", "/v1/records", read_file(f"{work_directory}/rescued/records.csv"), timeout=30)
        if status != 400:
            return report_result("status=400 for posted corrections", f"status={status}", False)
    result = restored.run_tally("send", f"{work_directory}/rescued/records.csv")
    restored.post_records(site_body)
    restored.run_tally("cluster", "dismiss-loss", "1", check=True)
    restored.wait_for_outcomes(201 if IS_CONTROL else 151, timeout=20)
    restored.run_tally("audit", "reconcile", check=True)
    expected = {"billed": 101, "is_omission_reported": not IS_CONTROL}
    actual = {"billed": count_billed_records(restored), "is_omission_reported": result.returncode == 1 and all(text in result.stderr for text in OMISSION_TEXTS)}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
