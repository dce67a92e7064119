"""A file with ids has two rows for each of 3 streams of 40,000 sites, and the job filters one row of each stream. The file is reversed.

The total must become 0, and a new file must be accepted afterwards. The closed ids of corrections instead fill the source registry, so both are refused.
--control has no filtered rows."""
from credits_support import CREDIT_HEADER, send_named_file, sum_totals
from harness import IS_CONTROL, format_job_configuration, report_result, run_isolated, write_file
from operator_support import LocalCluster


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "FilteredCreditJob") + f'archive = "{work_directory}/archive"\nbatch_interval = 200ms\n'
    cluster = LocalCluster(work_directory, coordinator_count=1, worker_count=2, configuration=configuration)
    cluster.start_cluster()
    path, new_path = f"{work_directory}/mistaken.csv", f"{work_directory}/new.csv"
    rows = "".join(f"{site_id},{stream_id},0,1,1\n{site_id},{stream_id},1,1,{int(IS_CONTROL)}\n" for site_id in range(1, 40_001) for stream_id in range(3))
    write_file(path, f"{CREDIT_HEADER}\n{rows}")
    cluster.run_tally("send", path, "--publication-timeout", "100s", check=True, timeout=240)
    reversal_exit_code = cluster.run_tally("records", "reverse", "--file", path, timeout=240).returncode
    amount = sum_totals(cluster, "amount")
    write_file(new_path, "account,amount\n2,7\n")
    actual = (reversal_exit_code, amount, send_named_file(cluster, new_path, "north", check=False).returncode)
    return report_result("(exit code of the reversal, amount, exit code of the send)=(0, 0, 0)", actual, actual == (0, 0, 0))


run_isolated(run_case)
