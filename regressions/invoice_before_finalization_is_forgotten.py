"""A cluster at feature level 4 invoices January before `finalize-upgrade`. February's export is then given January's stale position 0.

It must ask whether January is invoiced, instead of advising its export. With the answer and the right position, every byte is invoiced once."""
from carrier_support import create_cluster, sum_uplink_bytes
from credits_support import export_invoice, post_usage
from harness import report_result, run_isolated
from level_4_support import finalize_upgrade, start_at_level_4


def run_case(work_directory):
    cluster = create_cluster(work_directory, has_archive=False)
    start_at_level_4(cluster)
    post_usage(cluster, 0, 1000)
    post_usage(cluster, 1, 100, "2026-02-10T09:00:00Z")
    cluster.run_tally("period", "close", "2026-01-01", check=True)
    post_usage(cluster, 2, 10)
    january_amount, position = export_invoice(cluster, "2026-01-01", "0")
    finalize_upgrade(cluster)
    cluster.run_tally("period", "close", "2026-02-01", check=True)
    arguments = ("ledger", "export", "--period", "2026-02-01", "--adjustments-after-batch")
    stale = cluster.run_tally(*arguments, "0")
    february = cluster.run_tally(*arguments, position, "--uninvoiced-periods=none")
    actual = {"asks": stale.returncode != 0 and "--uninvoiced-periods" in stale.stderr, "advises_export": "Export each" in stale.stderr + february.stderr,
              "invoiced": january_amount + sum_uplink_bytes(february.stdout)}
    expected = {"asks": True, "advises_export": False, "invoiced": 1110}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
