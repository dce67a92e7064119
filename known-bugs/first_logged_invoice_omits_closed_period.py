"""January is invoiced without the log, as release 0.4.0 does. A close of March also closes February, and March and April are invoiced.

An export must name February, whose usage is on no invoice, or be refused. Both succeed without naming it.
--control logs January's invoice."""
from credits_support import export_invoice, post_usage, start_cluster
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster = start_cluster(work_directory, has_archive=False)
    for index in range(4):
        post_usage(cluster, index, 10 ** index, f"2026-0{index + 1}-10T09:00:00Z")
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    if IS_CONTROL:
        position = export_invoice(cluster, "2026-01-01", "0")[1]
    else:
        cluster.run_tally("ledger", "export", "--period", "2026-01-01", check=True)
        position = cluster.run_tally("ledger", "export", "--adjustments-after-batch", "0", check=True).stderr.split()[-1]
    for period in ("2026-03-01", "2026-04-01"):
        cluster.run_tally("period", "close", period, check=True)
        result = cluster.run_tally("ledger", "export", "--period", period, "--adjustments-after-batch", position)
        if "2026-02-01" in result.stderr:
            return report_result("an export names 2026-02-01", f"the export of {period} names it", True)
        position = result.stderr.split()[-1]
    return report_result("an export names 2026-02-01", f"none names it; exit_code={result.returncode}", False)


run_isolated(run_case)
