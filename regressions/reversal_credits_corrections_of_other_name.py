"""The named file `north` has its times in seconds, so its rows are rejected, corrected and billed. The operator then reverses the file `south`, but gives the name `north`.

The ids of that name were rejected with other values than the file has, and then corrected, so nothing may be reversed. The command credits north's corrections, and exits with 0.
--control gives `north` valid times, so that the comparison with its billed records refuses the same command."""
from credits_support import FILE_HEADER, JANUARY_TIME, send_named_file, start_cluster, sum_totals
from harness import IS_CONTROL, read_file, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory):
    cluster = start_cluster(work_directory)
    north_path, south_path, rejects_path = (f"{work_directory}/{name}.csv" for name in ("north", "south", "rejects"))
    write_file(north_path, FILE_HEADER + "".join(f"1,{JANUARY_TIME if IS_CONTROL else 1769342400},{amount},0\n" for amount in (5000, 6000)))
    write_file(south_path, FILE_HEADER + "".join(f"2,{JANUARY_TIME},{amount},0\n" for amount in (3, 4)))
    send_named_file(cluster, north_path, "north")
    send_named_file(cluster, south_path, "south")
    if not IS_CONTROL:
        cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
        write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", JANUARY_TIME))
        cluster.run_tally("send", rejects_path, check=True)
    require_condition(wait_until(lambda: sum_totals(cluster) == 11007, 30), "the two files are not billed")
    exit_code = cluster.run_tally("records", "reverse", "--file", south_path, "--source-name", "north").returncode
    amount = sum_totals(cluster)
    return report_result("uplink_bytes=11007, and a nonzero exit_code", f"uplink_bytes={amount} exit_code={exit_code}", amount == 11007 and exit_code != 0)


run_isolated(run_case)
