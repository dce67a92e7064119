"""A file with ids has one billed and one rejected row in each of 5,000 streams, which exceeds the limit on closed runs. Its rejects are exported.

Its reversal must be refused with nothing credited, also once the rejects are dismissed. After a reversal in two parts, the corrected export must bill nothing."""
from credits_support import JANUARY_TIME, start_cluster, sum_totals
from harness import USAGE_HEADER, read_file, report_result, run_isolated, write_file


def write_rows(path, site_ids):
    write_file(path, USAGE_HEADER + "".join(f"{site_id},1,0,1,{JANUARY_TIME},1,0\n{site_id},1,1,1,1769342400,1,0\n" for site_id in site_ids))
    return path


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    path, rejects_path = write_rows(f"{work_directory}/mistaken.csv", range(1, 5001)), f"{work_directory}/rejects.csv"
    cluster.run_tally("send", path, check=True)
    cluster.require_outcomes(10_000)
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    refusals = [cluster.run_tally("records", "reverse", "--file", path)]
    cluster.run_tally("ledger", "dismiss", "--all", check=True)
    refusals.append(cluster.run_tally("records", "reverse", "--file", path))
    actual = {"is_refused": ["rejects in 5000 runs" in refusal.stderr for refusal in refusals], "refused_bytes": sum_totals(cluster)}
    for site_ids in (range(1, 2501), range(2501, 5001)):
        cluster.run_tally("records", "reverse", "--file", write_rows(f"{work_directory}/part-{site_ids[0]}.csv", site_ids), check=True)
    write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME))
    cluster.run_tally("send", rejects_path, "--publication-timeout=90s", check=True)
    actual |= {"final_bytes": sum_totals(cluster), "reasons": cluster.count_reject_reasons()}
    expected = {"is_refused": [True, True], "refused_bytes": 5000, "final_bytes": 0, "reasons": {"file_reversed": 5000}}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
