"""February is invoiced below feature level 5, and March's export says so with --uninvoiced-periods=none. A second export of February must be refused.
A period without rows stays exportable, and --ignore-earlier-invoices overrides the refusal.

--control logs February's invoice."""
import re

from carrier_support import sum_uplink_bytes
from credits_support import export_invoice, post_usage
from harness import IS_CONTROL, Cluster, report_result, run_isolated
from level_4_support import finalize_upgrade, start_at_level_4

JANUARY, FEBRUARY, MARCH = (f"2026-0{month}-01" for month in range(1, 4))


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration='job = "period-totals"\nbatch_interval = 200ms\n')
    start_at_level_4(cluster)
    for sequence, period in enumerate((FEBRUARY, MARCH)):
        post_usage(cluster, sequence, 10**sequence, f"{period}T09:00:00Z")
    cluster.run_tally("period", "close", FEBRUARY, check=True)
    if IS_CONTROL:
        finalize_upgrade(cluster)
    position = export_invoice(cluster, FEBRUARY, "0")[1]
    finalize_upgrade(cluster)
    cluster.run_tally("period", "close", MARCH, check=True)

    def export_period(period: str, *options: str) -> int | None:
        """Returns the exported uplink_bytes, or None after a refusal."""
        nonlocal position
        result = cluster.run_tally("ledger", "export", "--period", period, "--adjustments-after-batch", position, *options)
        if result.returncode != 0:
            return None
        position = re.search(r"Next invoice: --adjustments-after-batch (\S+)", result.stderr)[1]
        return sum_uplink_bytes(result.stdout)

    actual = [export_period(MARCH, *(() if IS_CONTROL else ("--uninvoiced-periods=none",))), export_period(FEBRUARY), export_period(JANUARY),
              export_period(FEBRUARY, "--ignore-earlier-invoices")]
    expected = [10, None, 0, 1]
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
