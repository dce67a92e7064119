"""At feature level 4, during an archive pause, 100 records are rejected because their site's clock is ahead, and are corrected. The cluster is restored and finalized.
The site resends, and the rescued corrections are posted before dismiss-loss. docs/backup.md: `POST /v1/records` "refuses corrections until step 7".

--control finalizes the former cluster instead. --unfinalized leaves the restored cluster at level 4. max_future_time=PT10S only shortens the wait."""
import csv
import sys
import time

from harness import IS_CONTROL, format_records, log_step, read_file, report_result, require_answer, require_condition, run_isolated, wait_until
from level_4_support import finalize_upgrade, start_at_level_4
from operator_support import LocalCluster, count_billed_records

# The site's records are rejected only if they are planned max_future_time before their event time, which leaves 60 s.
CLOCK_OFFSET_SECONDS = 70


def correct_event_times(path: str, event_time: int) -> None:
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(row | {"event_time": event_time} for row in rows)


def run_case(work_directory: str) -> bool:
    archive_directory, rejects_path = f"{work_directory}/archive", f"{work_directory}/rejects.csv"
    former = LocalCluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'archive = "{archive_directory}"\njob_options.max_future_time = "PT10S"')
    start_at_level_4(former)
    if IS_CONTROL:
        finalize_upgrade(former)
    former.post_records(format_records([(2, 1, 0, 2000, int(time.time() * 1000), 1, 1)]))
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    now_millis = int(time.time() * 1000)
    site_body = format_records([(1, 1, sequence, 1000, now_millis + CLOCK_OFFSET_SECONDS * 1000, 10, 100) for sequence in range(100)])
    former.post_records(site_body)
    former.require_outcomes(101)
    require_condition(former.require_rows("/v1/audit/totals")[0]["rejected"] == 100, "the site's records were not rejected")
    former.run_tally("ledger", "rejects", *(["--allow-unarchived"] if IS_CONTROL else []), "--output", rejects_path, check=True)
    correct_event_times(rejects_path, now_millis)
    former.run_tally("send", rejects_path, "--publication-timeout", "1s")
    require_condition(wait_until(lambda: count_billed_records(former) == 101, 30), "the corrections were not billed")
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", archive_directory, "--coordinators", "1", "--workers", "2")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", "--after-batch", "1", check=True)
    restored.start_cluster()
    if "--unfinalized" not in sys.argv:
        finalize_upgrade(restored)
    time.sleep(max(0, now_millis / 1000 + CLOCK_OFFSET_SECONDS - time.time()))
    restored.post_records(site_body)
    restored.require_outcomes(101)
    restored.run_tally("send", f"{work_directory}/rescued/records.csv")
    log_step(f"after tally send: billed_count={count_billed_records(restored)}")
    log_step("POST:", restored.send_request("worker-0", "/v1/records", read_file(f"{work_directory}/rescued/records.csv"), timeout=30))
    restored.wait_for_outcomes(201, 8)
    billed_count = require_answer(lambda: count_billed_records(restored), "no ledger node answers")
    return report_result("billed_count=101", f"billed_count={billed_count} alarms={restored.list_alarm_codes()}", billed_count == 101)


run_isolated(run_case)
