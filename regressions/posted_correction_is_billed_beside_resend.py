"""During an archive pause, a site's clock is ahead, so its 100 records are rejected. The operator exports them, corrects their times and sends them.
After a restore by the steps of docs/backup.md, the site's resend is no longer in the future, and must be billed once,
although that export and the rescued records are posted over HTTP after dismiss-loss.

--control lets the archive catch up before the loss. max_future_time=PT10S only shortens the wait; the default is a day."""
import csv
import time

from clients_support import read_current_totals
from harness import IS_CONTROL, format_records, read_file, report_result, require_condition, run_isolated, wait_until
from operator_support import LocalCluster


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
    site_body = format_records([(1, 1, sequence, 1000, now_millis + 25_000, 10, 100) for sequence in range(100)])
    former.post_records(site_body)
    former.require_outcomes(101)
    require_condition(former.read_audit_totals()["rejected"] == 100, "the site's records were not rejected")
    former.run_tally("ledger", "rejects", "--output", f"{work_directory}/rejects.csv", check=True)
    correct_event_times(f"{work_directory}/rejects.csv", now_millis)
    former.run_tally("send", f"{work_directory}/rejects.csv", "--publication-timeout", "1s")
    if IS_CONTROL:
        former.run_tally("archive", "resume", check=True)
        former.run_tally("backup", check=True)
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", archive_directory, "--coordinators", "1", "--workers", "3")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", *([] if IS_CONTROL else ["--after-batch", "1"]), check=True)
    restored.start_cluster()
    time.sleep(max(0, now_millis / 1000 + 25 - time.time()))
    restored.post_records(site_body)
    restored.run_tally("cluster", "dismiss-loss", "1", check=True)
    for name in ("rejects.csv", "rescued/records.csv"):
        body = read_file(f"{work_directory}/{name}")
        require_condition(wait_until(lambda: restored.send_request("worker-0", "/v1/records", body, timeout=30)[0] == 200, 60), f"{name} was not acknowledged")
    record_count = read_current_totals(restored)["billed"]
    return report_result(101, record_count, record_count == 101)


run_isolated(run_case)
