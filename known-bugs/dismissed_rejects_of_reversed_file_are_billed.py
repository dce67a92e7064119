"""A file with ids has a rejected row in each of 5,000 streams, which exceeds the limit on closed runs. Its rejects are exported and dismissed, and it is reversed.
The corrected export is then billed, although the corrections of a reversed file must be rejected.

--control has 50 streams."""
from credits_support import JANUARY_TIME, start_cluster, sum_totals
from harness import IS_CONTROL, USAGE_HEADER, read_file, report_result, run_isolated, write_file


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    path, rejects_path = f"{work_directory}/mistaken.csv", f"{work_directory}/rejects.csv"
    site_ids = range(1, 51 if IS_CONTROL else 5001)
    write_file(path, USAGE_HEADER + "".join(f"{site_id},1,0,1,{JANUARY_TIME},1,0\n{site_id},1,1,1,1769342400,1,0\n" for site_id in site_ids))
    cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(2 * len(site_ids))
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    cluster.run_tally("ledger", "dismiss", "--all", check=True)
    cluster.run_tally("records", "reverse", "--file", path, check=True)
    write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME))
    cluster.run_tally("send", rejects_path, "--publication-timeout=90s")
    amount = sum_totals(cluster)
    return report_result("uplink_bytes=0", f"uplink_bytes={amount}", amount == 0)


run_isolated(run_case)
