"""A job fails on 2% of a batch, which only an upgrade can repair, and the operator closes the batch's period meanwhile.
The close must neither reject the planned records nor keep the upgrade from billing them, and must work afterwards.

--control leaves out the close during the stall."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, wait_until

HEADER = "site_id,stream_id,sequence,account,period,amount,defect\n"
RECORD_COUNT, PERIOD = 12_000, "2025-11-01"
CLOSE_ARGUMENTS = ("job", "upgrade", "--job-option", f"closed_through={PERIOD}")


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=format_job_configuration(work_directory, "StalledCloseJob"))
    cluster.start_cluster()
    cluster.post_records(HEADER + "".join(f"1,1,{sequence},{sequence % 10},{PERIOD},1,{int(sequence % 50 == 0)}\n" for sequence in range(RECORD_COUNT)))
    require_condition(wait_until(lambda: {"job_error", "job_fails_widely"} & set(cluster.list_alarm_codes()), 60), "no job alarm was raised")
    is_closed = not IS_CONTROL and cluster.run_tally(*CLOSE_ARGUMENTS, "--timeout", "15s").returncode == 0
    repair = cluster.run_tally("job", "upgrade", "--job-option", "fixed=true")
    cluster.wait_for_outcomes(RECORD_COUNT, timeout=60)
    close = cluster.run_tally(*CLOSE_ARGUMENTS)
    cluster.post_records(f"{HEADER}1,2,0,1,{PERIOD},1,0\n")
    cluster.wait_for_outcomes(RECORD_COUNT + 1, timeout=60)
    expected = {"closed_during_stall": False, "exit_codes": [0, 0], "amount": RECORD_COUNT, "rejects": {"key_finalized": 1}}
    actual = {"closed_during_stall": is_closed, "exit_codes": [repair.returncode, close.returncode],
              "amount": sum(row["amount"] for row in cluster.read_rows("/v1/totals")), "rejects": cluster.count_reject_reasons()}
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
