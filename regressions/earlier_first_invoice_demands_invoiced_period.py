"""After finalize-upgrade, the log of invoices must not demand a period that was invoiced before it.

February is invoiced below feature level 5, and January is not: release 0.4.0 did not name omitted periods. After the finalization the operator
invoices January with the right position, then March, and follows step 7 of docs/invoicing.md. --control invoices March before January."""
import re

from credits_support import post_usage
from harness import IS_CONTROL, Cluster, report_result, run_isolated
from carrier_support import sum_uplink_bytes
from level_4_support import finalize_upgrade, start_at_level_4

JANUARY, FEBRUARY, MARCH, APRIL = (f"2026-0{month}-01" for month in range(1, 5))


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration='job = "period-totals"\nbatch_interval = 200ms\n')
    start_at_level_4(cluster)
    for sequence, period in enumerate((JANUARY, FEBRUARY, MARCH, APRIL)):
        post_usage(cluster, sequence, 10**sequence, f"{period}T09:00:00Z")
    invoices, position = [], "0"

    def export_invoice(period):
        """Follows steps 5 to 7. If asked, it states which listed periods are on no invoice."""
        nonlocal position
        arguments = ("ledger", "export", "--period", period, "--adjustments-after-batch", position)
        result = cluster.run_tally(*arguments)
        if question := re.search(r"unknown whether the closed periods from (.*?) are invoiced", result.stderr):
            uninvoiced_periods = [listed for listed in question[1].split(", ") if listed not in dict(invoices)]
            result = cluster.run_tally(*arguments, "--uninvoiced-periods", ",".join(uninvoiced_periods) or "none", check=True)
        invoices.append((period, sum_uplink_bytes(result.stdout)))
        position = re.search(r"Next invoice: --adjustments-after-batch (\S+)", result.stderr)[1]
        if omitted := re.search(r"The closed periods from ([\d-]+).* have usage that is on no invoice", result.stderr):
            export_invoice(omitted[1])

    cluster.run_tally("period", "close", FEBRUARY, check=True)
    export_invoice(FEBRUARY)
    finalize_upgrade(cluster)
    if not IS_CONTROL:
        export_invoice(JANUARY)
    for period in (MARCH, APRIL):
        cluster.run_tally("period", "close", period, check=True)
        export_invoice(period)
    expected = [(JANUARY, 1), (FEBRUARY, 10), (MARCH, 100), (APRIL, 1000)]
    return report_result(expected, sorted(invoices), sorted(invoices) == expected)


run_isolated(run_case)
