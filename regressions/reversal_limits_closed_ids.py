"""A file with ids has one billed and one rejected row in each of 5,000 streams, which exceeds the limit on closed runs.

Its reversal must be refused with nothing credited, and must succeed once the rejects are dismissed."""
from credits_support import start_cluster, sum_totals
from harness import USAGE_HEADER, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    path = f"{work_directory}/mistaken.csv"
    write_file(path, USAGE_HEADER + "".join(f"{site_id},1,0,1,2026-01-10T09:00:00Z,1,0\n{site_id},1,1,1,1769342400,1,0\n" for site_id in range(1, 5001)))
    cluster.run_tally("send", path, check=True)
    refusal = cluster.run_tally("records", "reverse", "--file", path)
    amount = sum_totals(cluster)
    cluster.run_tally("ledger", "dismiss", "--all", check=True)
    exit_code = cluster.run_tally("records", "reverse", "--file", path).returncode
    actual = ("open rejects in 5000 runs" in refusal.stderr, amount, exit_code, sum_totals(cluster))
    return report_result("(is refused, uplink_bytes, next exit code, uplink_bytes)=(True, 5000, 0, 0)", actual, actual == (True, 5000, 0, 0))


run_isolated(run_case)
