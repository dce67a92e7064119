"""During an archive pause, a record is rejected as in the future. 16 corrections are rejected in turn, and the 17th is billed.
After a restore, the rescued correction is sent, and then the site resends the original, which is valid by now. Only one may be billed.

--control bills the 16th correction. max_future_time=PT10S only shortens the wait."""
import csv
import time

from harness import IS_CONTROL, format_records, log_step, report_result, require_condition, run_isolated, wait_until
from operator_support import LocalCluster, count_billed_records

CORRECTION_COUNT = 16 if IS_CONTROL else 17
# The site's records are rejected only if they are planned max_future_time before their event time, which leaves 60 s.
CLOCK_OFFSET_SECONDS = 70


def set_event_time(path: str, event_time: int) -> None:
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    require_condition(len(rows) == 1, f"expected one open reject, got {rows}")
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerow(rows[0] | {"event_time": event_time})


def run_case(work_directory: str) -> bool:
    archive_directory = f"{work_directory}/archive"
    former = LocalCluster(work_directory, coordinator_count=1, configuration=f'archive = "{archive_directory}"\njob_options.max_future_time = "PT10S"')
    former.start_cluster()
    former.post_records(format_records([(2, 1, 0, 2000, int(time.time() * 1000), 1, 1)]))
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True, quiet=True)
    now_millis = int(time.time() * 1000)
    site_body = format_records([(1, 1, 0, 1000, now_millis + CLOCK_OFFSET_SECONDS * 1000, 10, 100)])
    former.post_records(site_body)
    former.require_outcomes(2)
    for number in range(1, CORRECTION_COUNT + 1):
        path = f"{work_directory}/rejects-{number}.csv"
        former.run_tally("ledger", "rejects", "--allow-unarchived", "--output", path, check=True, quiet=True)
        set_event_time(path, now_millis if number == CORRECTION_COUNT else now_millis + number * 3_600_000)
        former.run_tally("send", path, "--publication-timeout", "1s")
        former.require_outcomes(2 + number)
    require_condition(wait_until(lambda: count_billed_records(former) == 2, 60), "the last correction was not billed")
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", archive_directory, "--coordinators", "1", "--workers", "3")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", "--after-batch", "1", check=True)
    restored.start_cluster()
    time.sleep(max(0, now_millis / 1000 + CLOCK_OFFSET_SECONDS - time.time()))
    restored.run_tally("send", f"{work_directory}/rescued/records.csv")
    log_step(restored.read_audit_totals())
    restored.post_records(site_body)
    time.sleep(5)
    log_step(restored.read_audit_totals(), restored.count_reject_reasons())
    billed_count = count_billed_records(restored)
    return report_result("billed=2", f"billed={billed_count}", billed_count == 2)


run_isolated(run_case)
