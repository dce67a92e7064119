"""A partial_record counts under key 2, and its correction under key 9. After a restore of the coordinator and the ledger, the resolution loses key 2.

--control does not restore the ledger."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, log_step, read_file, report_result, run_isolated


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1,
                      configuration=format_job_configuration(work_directory, "SplitJob") + "settings { checkpoint_interval_millis = 600000 }")
    header = "site_id,stream_id,sequence,key,size\n"

    def list_totals():
        return sorted((row["key"], row["total"]) for row in cluster.read_rows("/v1/totals"))

    cluster.start_cluster()
    cluster.back_up_coordinator(*([] if IS_CONTROL else ["ledger-0"]))
    cluster.post_records(header + "1,1,0,0,3\n")
    cluster.require_outcomes(1)
    reject = cluster.read_rows("/v1/rejects")[0]
    log_step(reject)
    path = f"{work_directory}/chosen.csv"
    cluster.run_tally("ledger", "rejects", "--site", "1", "--reason", "partial_record", "--bill-anyway", "--output", path, check=True)
    cluster.post_records(header + ",".join(read_file(path).splitlines()[1].split(",")[:3]) + ",9,1\n")
    cluster.require_outcomes(2)
    expected_totals = list_totals()
    cluster.run_tally("send", cluster.restore_coordinator_and_resolve_fork(), check=True)
    cluster.require_outcomes(2)
    time.sleep(2)
    log_step(cluster.read_audit_totals(), f"open_rejects={cluster.count_reject_reasons()}")
    totals = list_totals()
    return report_result(f"(key, total)={expected_totals}", totals, totals == expected_totals)


run_isolated(run_case)
