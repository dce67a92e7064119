"""January, February and March are on no invoice. March's export says `--uninvoiced-periods JANUARY`, and omits February by mistake.
February's export is refused, with the advice to add --ignore-earlier-invoices. Afterwards, April's export must still be refused, because January is on no invoice
(docs/invoicing.md: "An earlier export has named a period that is still on no invoice, and you export a new, later period").

--control declares both periods, so that February needs no override."""
import re
import subprocess

from credits_support import post_usage
from harness import IS_CONTROL, Cluster, report_result, require_condition, run_isolated
from level_4_support import finalize_upgrade, start_at_level_4

JANUARY, FEBRUARY, MARCH, APRIL = (f"2026-0{month}-01" for month in range(1, 5))


def run_case(work_directory: str) -> bool:
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration='job = "period-totals"\nbatch_interval = 200ms\n')
    start_at_level_4(cluster)
    for sequence, period in enumerate((JANUARY, FEBRUARY, MARCH, APRIL)):
        post_usage(cluster, sequence, 10**sequence, f"{period}T09:00:00Z")
    finalize_upgrade(cluster)
    cluster.run_tally("period", "close", MARCH, check=True)
    position = "0"

    def export_period(period: str, *options: str) -> subprocess.CompletedProcess:
        nonlocal position
        result = cluster.run_tally("ledger", "export", "--period", period, "--adjustments-after-batch", position, *options)
        if result.returncode == 0:
            position = re.search(r"Next invoice: --adjustments-after-batch (\S+)", result.stderr)[1]
        return result

    require_condition(export_period(MARCH, f"--uninvoiced-periods={JANUARY}" + (f",{FEBRUARY}" if IS_CONTROL else "")).returncode == 0, "March's export failed")
    if "add --ignore-earlier-invoices" in export_period(FEBRUARY).stderr:
        require_condition(export_period(FEBRUARY, "--ignore-earlier-invoices").returncode == 0, "February's export failed")
    cluster.run_tally("period", "close", APRIL, check=True)
    result = export_period(APRIL)
    return report_result("April is refused until January is exported", f"exit_code={result.returncode} names_january={JANUARY in result.stderr}", result.returncode != 0)


run_isolated(run_case)
