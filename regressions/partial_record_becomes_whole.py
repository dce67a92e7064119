"""The job rejects one key of a record, which is corrected. After a fork, that key still counts only the correction.

--control sends records with only that key, which are rejected whole."""
import csv

from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,key,size,bytes\n"


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "ActivationJob") + "settings { checkpoint_interval_millis = 600000 }")
    sent_lines = []

    def send_line(line, worker_index):
        cluster.post_records(f"{HEADER}{line}\n", names=[f"worker-{worker_index}"])
        sent_lines.append(line)
        cluster.require_outcomes(len(sent_lines))

    def list_totals():
        return sorted((row["key"], row["total"]) for row in cluster.read_rows("/v1/totals"))

    cluster.start_cluster()
    # Both orders of the workers and sites are used, because a batch's order is unspecified.
    for index, key in enumerate((0, 10)):
        send_line(f"3,1,{index},{key + 1},2,0", index)
    cluster.back_up_coordinator()
    for index, key in enumerate((0, 10)):
        send_line(f"{1 + index},1,0,{key},{1 if IS_CONTROL else 3},100", index)
        send_line(f"{2 - index},2,0,{key},1,0", 1 - index)
        reason = [] if IS_CONTROL else ["--reason", "partial_record", "--bill-anyway"]
        row = next(csv.DictReader(cluster.run_tally("ledger", "rejects", "--site", str(1 + index), *reason, "--format", "csv", check=True).stdout.splitlines()))
        send_line(f"{row['site_id']},{row['stream_id']},{row['sequence']},{key},1,100", 1 - index)
    expected_totals = list_totals()
    cluster.restore_coordinator_and_resolve_fork()
    cluster.require_outcomes(len(sent_lines))
    log_step(cluster.read_audit_totals(), f"open_rejects={cluster.count_reject_reasons()}")
    totals = list_totals()
    return report_result(f"(key, total)={expected_totals}", totals, totals == expected_totals)


run_isolated(run_case)
