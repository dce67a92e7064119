"""An upgrade appends two input fields and widens a key's range. Earlier records and files stay duplicates, and the new fields survive a kill of all nodes."""
import csv

from harness import Cluster, format_job_configuration, report_result, run_isolated, write_file

OLD_HEADER = "site_id,stream_id,sequence,account,amount"
NEW_HEADER = OLD_HEADER + ",surcharge,note"
WIDE_ACCOUNT = 1 << 35
OVERFLOWING_AMOUNT = (1 << 63) - 9


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, ledger_count=2, configuration=format_job_configuration(work_directory, "EvolvingJob"))

    def send_file(content):
        write_file(f"{work_directory}/usage.csv", content)
        return cluster.run_tally("send", f"{work_directory}/usage.csv", "--assign-ids").returncode

    cluster.start_cluster()
    cluster.post_records(f"{OLD_HEADER}\n1,1,0,1,10\n1,1,1,1,-1\n1,1,2,1,20\n")
    exit_codes = [send_file("account,amount\n2,100\n")]
    cluster.run_tally("job", "upgrade", "--job-option", "evolved=true", check=True)
    cluster.post_records(f"{OLD_HEADER},vendor\n1,1,0,1,10,x\n1,1,3,1,40,x\n")
    cluster.post_records(f"{NEW_HEADER}\n1,1,4,{WIDE_ACCOUNT},5,2,a\n1,1,5,1,-2,3,b\n")
    exit_codes += [send_file(content) for content in ("account,amount\n2,100\n", "account,amount,surcharge\n2,100,1\n", "account,amount,surcharge\n3,200,1\n")]
    cluster.post_records(f"{NEW_HEADER}\n1,1,4,{WIDE_ACCOUNT},5,9,a\n")
    cluster.kill_nodes(*cluster.get_names())
    cluster.start_cluster()
    cluster.post_records(f"{NEW_HEADER}\n1,1,6,1,{OVERFLOWING_AMOUNT},4,c\n")
    cluster.require_outcomes(10)
    is_removal_refused = cluster.run_tally("job", "upgrade", "--job-option", "evolved=false").returncode != 0

    totals = {int(row["account"]): int(row["charge"]) for row in cluster.read_rows("/v1/totals")}
    rejects = sorted((int(row["amount"]), int(row["surcharge"]), row["note"]) for row in cluster.read_rows("/v1/rejects"))
    exported_rows = csv.DictReader(cluster.run_tally("ledger", "rejects", "--format", "csv", check=True).stdout.splitlines())
    is_export_equal = sorted((int(row["amount"]), int(row["surcharge"]), row["note"]) for row in exported_rows) == rejects
    expected = ([0, 0, 3, 0], True, True, {1: 70, 2: 100, 3: 201, WIDE_ACCOUNT: 7}, [(-2, 3, "b"), (-1, 0, ""), (5, 9, "a"), (OVERFLOWING_AMOUNT, 4, "c")])
    actual = (exit_codes, is_removal_refused, is_export_equal, totals, rejects)
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
