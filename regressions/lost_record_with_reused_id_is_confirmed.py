"""`tally send` sends 100 new records under ids that are published. No coordinator runs, and the two workers that acknowledge them lose their disks.
The publication query knows only ids, so `send` resends nothing and prints "published": true. The records are in no total and no reject.

--control keeps the disks, and the records become `sequence_conflict` rejects."""
import json
import subprocess
import time

from clients_support import read_current_totals, start_small_cluster
from harness import IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until, write_file

RECORD_COUNT = 100
DAMAGED_NAMES = ("worker-0", "worker-1")


def run_case(work_directory):
    cluster = start_small_cluster(work_directory, worker_count=3)
    records = create_records(0, RECORD_COUNT)
    cluster.post_records(format_records(records))
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    cluster.kill_nodes("coordinator-0", "worker-2")

    def count_acknowledged():
        return sum(cluster.read_metric(name, "ingest_records_total") for name in DAMAGED_NAMES)

    expected_count = count_acknowledged() + RECORD_COUNT
    write_file(f"{work_directory}/usage.csv", format_records([(*record[:-1], 777) for record in records]))
    sender = subprocess.Popen(cluster.create_command("send", f"{work_directory}/usage.csv", "--publication-timeout=100s", "--json"), stdout=subprocess.PIPE, text=True)
    require_condition(wait_until(lambda: count_acknowledged() >= expected_count, 60), "the records were not acknowledged")
    time.sleep(3)
    cluster.kill_nodes(*DAMAGED_NAMES)
    if not IS_CONTROL:
        cluster.delete_data(*DAMAGED_NAMES)
    cluster.start_cluster()
    is_published = json.loads(sender.communicate()[0])["published"]
    read_current_totals(cluster)
    reject_count = sum(cluster.count_reject_reasons().values())
    return report_result(f"published=False, or at least {RECORD_COUNT} rejects", f"published={is_published}, reject_count={reject_count}", not is_published or reject_count >= RECORD_COUNT)


run_isolated(run_case)
