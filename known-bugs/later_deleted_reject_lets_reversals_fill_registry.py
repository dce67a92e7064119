"""A file of site 1 has 120,000 streams with one filtered row each, and no reject. The ledger then deletes a later, dismissed reject of that site.
If the file's reversal is refused, the operator splits it as the message says. The total must become 0, and a new file must be accepted afterwards.

The two settings and the other site's rejects only shorten the wait for the deletion. --control gives the first reject to site 3."""
import random

from credits_support import CREDIT_HEADER, send_named_file, sum_totals
from harness import IS_CONTROL, format_job_configuration, log_step, report_result, require_condition, run_isolated, wait_until, write_file
from operator_support import LocalCluster

STREAM_COUNT, PART_STREAM_COUNT = 120_000, 4000


def format_rows(first_stream: int, end_stream: int) -> str:
    return f"{CREDIT_HEADER}\n" + "".join(f"1,{stream_id},0,1,1\n1,{stream_id},1,1,0\n" for stream_id in range(first_stream + 10, end_stream + 10))


def run_case(work_directory: str) -> bool:
    configuration = format_job_configuration(work_directory, "FilteredCreditJob") + f'archive = "{work_directory}/archive"\nbatch_interval = 200ms\n'
    cluster = LocalCluster(work_directory, coordinator_count=1, worker_count=2,
                           configuration=configuration + "settings { ledger_reject_bytes = 65536, checkpoint_interval_millis = 500, max_site_openings_per_hour = 1000000 }\n")
    cluster.start_cluster()
    generator, outcome_count = random.Random(1), 0

    def create_dismissed_conflicts(site_id: int, stream_id: int, record_count: int) -> None:
        nonlocal outcome_count
        for is_conflict in (False, True):
            rows = (f"{site_id},{stream_id},{sequence},{generator.randrange(1 << 40)},{generator.randrange(1, 1 << 40) if is_conflict else 0}\n" for sequence in range(record_count))
            cluster.post_records(f"{CREDIT_HEADER}\n" + "".join(rows))
            outcome_count += record_count
            require_condition(wait_until(lambda: cluster.read_audit_totals().get("received") == outcome_count, 60), "the records have no outcome")
        cluster.run_tally("ledger", "dismiss", "--all", check=True, quiet=True)

    path = f"{work_directory}/mistaken.csv"
    write_file(path, format_rows(0, STREAM_COUNT))
    cluster.run_tally("send", path, "--publication-timeout", "100s", check=True, timeout=240)
    outcome_count = 2 * STREAM_COUNT
    rejected_site = 3 if IS_CONTROL else 1
    create_dismissed_conflicts(rejected_site, 1, 1)

    def is_deleted() -> bool:
        return cluster.read_rows(f"/v1/rejects?site_id={rejected_site}&include_closed=1") == []

    for stream_id in range(15):
        if not is_deleted():
            create_dismissed_conflicts(2, stream_id, 2000)
    require_condition(wait_until(is_deleted, 60), "the closed reject was not deleted")
    exit_code = cluster.run_tally("records", "reverse", "--file", path, timeout=240).returncode
    log_step(f"amount={sum_totals(cluster, 'amount')}")
    for first_stream in range(0, STREAM_COUNT, PART_STREAM_COUNT) if exit_code else ():
        write_file(path, format_rows(first_stream, first_stream + PART_STREAM_COUNT))
        if exit_code := cluster.run_tally("records", "reverse", "--file", path).returncode:
            break
    amount = sum_totals(cluster, "amount")
    write_file(path, "account,amount\n2,7\n")
    actual = (exit_code, amount, send_named_file(cluster, path, "north", check=False).returncode)
    return report_result("(exit code of the reversal, amount, exit code of the send)=(0, 0, 0)", actual, actual == (0, 0, 0))


run_isolated(run_case)
