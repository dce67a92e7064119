"""February's logged invoice names January as uninvoiced. March is invoiced without the log, as release 0.4.0 does. January is then exported with
--ignore-earlier-invoices, as the manual says. April's export must ask whether March is invoiced, and must not demand it again.

The script exports each period that an export names, as step 7 of docs/invoicing.md says. --control logs March's invoice, after January's."""
import csv
import io
import re

from credits_support import post_usage, start_cluster
from harness import IS_CONTROL, report_result, require_condition, run_isolated


def run_case(work_directory):
    cluster = start_cluster(work_directory, has_archive=False)
    for index in range(5):
        post_usage(cluster, index, 10 ** index, f"2026-0{index + 1}-10T09:00:00Z")
    amounts, positions, question_options = [], ["0"], []

    def export_rows(*options):
        result = cluster.run_tally("ledger", "export", *options)
        if "whether the closed periods from 2026-03-01 are invoiced" in result.stderr:
            question_options.append(options)
            result = cluster.run_tally("ledger", "export", *options, "--uninvoiced-periods=none")
        require_condition(result.returncode == 0, f"the export with options={options} failed")
        amounts.append(sum(int(row["uplink_bytes"]) for row in csv.DictReader(io.StringIO(result.stdout))))
        positions.extend(re.findall(r"--adjustments-after-batch (\S+)", result.stderr))
        return [period for text in re.findall(r"closed periods from (.*) have usage", result.stderr) for period in text.split(", ")]

    def invoice_period(period, *options):
        cluster.run_tally("period", "close", period, check=True, quiet=True)
        return export_rows("--period", period, "--adjustments-after-batch", positions[-1], *options)

    invoice_period("2026-02-01")
    if IS_CONTROL:
        invoice_period("2026-01-01", "--ignore-earlier-invoices")
        invoice_period("2026-03-01")
    else:
        cluster.run_tally("period", "close", "2026-03-01", check=True)
        export_rows("--period", "2026-03-01")
        export_rows("--adjustments-after-batch", positions[-1])
        invoice_period("2026-01-01", "--ignore-earlier-invoices")
    for named_period in invoice_period("2026-04-01"):
        invoice_period(named_period)
    invoice_period("2026-05-01")
    actual = {"invoiced_uplink_bytes": sum(amounts), "april_export_asks": any("2026-04-01" in options for options in question_options)}
    expected = {"invoiced_uplink_bytes": 11111, "april_export_asks": not IS_CONTROL}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
