"""Ten rejects are exported, ten more are published, and `ledger dismiss --site` then runs without --to-batch.
The later rejects are in no total, no export and no list of open rejects.

--control passes the batch of the export."""
import csv
import re

from clients_support import start_small_cluster
from harness import IS_CONTROL, format_records, report_result, run_isolated

INVALID_EVENT_TIME = "1970-01-02T00:00:00Z"


def format_invalid_records(first_sequence: int, end_sequence: int) -> str:
    return format_records([(1, 1, sequence, 1, INVALID_EVENT_TIME, 10, 100) for sequence in range(first_sequence, end_sequence)])


def run_case(work_directory: str) -> bool:
    cluster = start_small_cluster(work_directory, configuration='job = "period-totals"\n')
    cluster.post_records(format_invalid_records(0, 10))
    cluster.require_outcomes(10)
    export_path = f"{work_directory}/rejects.csv"
    export_note = cluster.run_tally("ledger", "rejects", "--site", "1", "--output", export_path, check=True).stderr
    cluster.post_records(format_invalid_records(10, 20))
    cluster.require_outcomes(20)
    batch_options = ["--to-batch", re.findall(r"--to-batch (\d+)", export_note)[0]] if IS_CONTROL else []
    cluster.run_tally("ledger", "dismiss", "--site", "1", "--timeout", "60s", *batch_options)
    with open(export_path, newline="") as export_file:
        rows = [*csv.DictReader(export_file), *cluster.require_rows("/v1/rejects")]
    reject_count = len({int(row["rejected_sequence"]) for row in rows})
    return report_result("20 rejects are exported or open", reject_count, reject_count == 20)


run_isolated(run_case)
