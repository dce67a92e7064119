"""Record 17/1/0 is rejected for its time, corrected, and billed. A mistaken file reuses that id for another subscriber, and is then reversed.

The correction is not a record of that file, so it must stay billed. `records reverse --file` credits it, and exits with 0.
--control gives the mistaken file only unused ids."""
from harness import IS_CONTROL, USAGE_HEADER, read_file, report_result, run_isolated, write_file
from operator_support import LocalCluster


def run_case(work_directory):
    cluster = LocalCluster(work_directory, coordinator_count=1, worker_count=2, configuration=f'job = "period-totals"\narchive = "{work_directory}/archive"\nbatch_interval = 200ms\n')
    cluster.start_cluster()
    usage_path, rejects_path, mistaken_path = (f"{work_directory}/{name}.csv" for name in ("usage", "rejects", "mistaken"))
    write_file(usage_path, USAGE_HEADER + "17,1,0,1,1769342400,5000,0\n")
    cluster.run_tally("send", usage_path, check=True)
    cluster.require_outcomes(1)
    cluster.run_tally("ledger", "rejects", "--output", rejects_path, check=True)
    write_file(rejects_path, read_file(rejects_path).replace("1970-01-21T11:29:02.400Z", "2026-01-25T12:00:00Z"))
    cluster.run_tally("send", rejects_path, check=True)
    write_file(mistaken_path, USAGE_HEADER + f"17,1,{2 if IS_CONTROL else 0},2,2026-01-10T09:00:00Z,3,0\n17,1,1,2,2026-01-10T09:00:00Z,4,0\n")
    cluster.run_tally("send", mistaken_path, check=True)
    exit_code = cluster.run_tally("records", "reverse", "--file", mistaken_path).returncode
    amount = sum(int(row["uplink_bytes"]) for row in cluster.read_rows("/v1/totals?subscriber_id=1"))
    return report_result("subscriber 1 has uplink_bytes=5000", f"uplink_bytes={amount} exit_code={exit_code}", amount == 5000)


run_isolated(run_case)
