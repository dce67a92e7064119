"""January's invoice is logged. February is invoiced without the log, as release 0.4.0 does. March is exported with --ignore-earlier-invoices, as the manual says.

That option must not check the earlier periods. March's export instead calls February uninvoiced, and April is refused until February is exported again.
--control logs February's invoice."""
from credits_support import export_invoice, post_usage, start_cluster
from harness import IS_CONTROL, report_result, run_isolated


def run_case(work_directory):
    cluster = start_cluster(work_directory, has_archive=False)
    for index in range(4):
        post_usage(cluster, index, 10 ** index, f"2026-0{index + 1}-10T09:00:00Z")
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    position = export_invoice(cluster, "2026-01-01", "0")[1]
    cluster.run_tally("period", "close", "2026-02-01", check=True)
    if IS_CONTROL:
        position = export_invoice(cluster, "2026-02-01", position)[1]
    else:
        cluster.run_tally("ledger", "export", "--period", "2026-02-01", check=True)
        position = cluster.run_tally("ledger", "export", "--adjustments-after-batch", position, check=True).stderr.split()[-1]
    cluster.run_tally("period", "close", "2026-03-01", check=True)
    march = cluster.run_tally("ledger", "export", "--period", "2026-03-01", "--adjustments-after-batch", position, "--ignore-earlier-invoices", check=True)
    cluster.run_tally("period", "close", "2026-04-01", check=True)
    actual = ("2026-02-01" in march.stderr, export_invoice(cluster, "2026-04-01", march.stderr.split()[-1])[0])
    return report_result("(names February, April's uplink_bytes)=(False, 1000)", actual, actual == (False, 1000))


run_isolated(run_case)
