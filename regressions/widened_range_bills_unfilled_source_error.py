"""An export of release 0.4.0 does not list the placeholders of a `source_error`. After an upgrade has widened a range toward 0, its unedited row must not be billed, which would close the reject.

The script empties `accepted_record` to get such an export. --control keeps that column's list."""
import csv
import struct

from clients_support import SiteConnection, list_site_addresses, start_small_cluster, tally_client
from harness import IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, wait_until

REASON = b"undecodable message"
SOURCE_ERROR_FRAME = struct.pack("<BQQQQIBB", tally_client.DATA_FRAME, 1, 1, 1, 0, 1, 0xFF, len(REASON)) + REASON


def remove_placeholder_lists(path):
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(row | {"accepted_record": ""} for row in rows)


def run_case(work_directory):
    cluster = start_small_cluster(work_directory, configuration=format_job_configuration(work_directory, "ConfigurableSchemaJob", min_account="1000"))
    cluster.post_records("site_id,stream_id,sequence,account,amount\n2,1,0,2000,10\n", timeout=120)
    connection = SiteConnection(list_site_addresses(cluster)[0], timeout=120)
    require_condition(wait_until(lambda: connection.send_request(SOURCE_ERROR_FRAME)[0] == tally_client.ACKNOWLEDGEMENT, 120), "the source error was not acknowledged")
    cluster.require_outcomes(2, timeout=120)
    path = f"{work_directory}/rejects.csv"
    cluster.run_tally("ledger", "rejects", "--output", path, check=True)
    if not IS_CONTROL:
        remove_placeholder_lists(path)
    cluster.run_tally("job", "upgrade", "--job-option", "min_account=1", check=True)
    cluster.run_tally("send", path, "--publication-timeout", "90s")
    expected = {"billed_count": 1, "open_reject_count": 1}
    actual = {"billed_count": cluster.read_audit_totals().get("billed"), "open_reject_count": sum(cluster.count_reject_reasons().values())}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
