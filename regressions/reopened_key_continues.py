"""An upgrade finalizes 20,000 keys, and the next one reopens one of them. A record continues its total.

--control has few keys."""
from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated

HEADER = "site_id,stream_id,sequence,session,amount\n"
SESSION_COUNT, REOPENED_SESSION = (100, 75) if IS_CONTROL else (20_000, 15_000)


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, partition_count=1, configuration=format_job_configuration(work_directory, "ClosedSessionJob"))
    cluster.start_cluster()
    cluster.post_records(HEADER + "".join(f"1,1,{session},{session},100\n" for session in range(SESSION_COUNT)))
    cluster.require_outcomes(SESSION_COUNT)
    cluster.run_tally("job", "upgrade", "--job-option", f"open_session={SESSION_COUNT}", check=True)
    sweep_batch_count = 20
    for sequence in range(sweep_batch_count):
        cluster.post_records(f"{HEADER}1,2,{sequence},{SESSION_COUNT},1\n")
        cluster.require_outcomes(SESSION_COUNT + sequence + 1)
    cluster.run_tally("job", "upgrade", "--job-option", f"open_session={REOPENED_SESSION}", check=True)
    cluster.post_records(f"{HEADER}1,3,0,{REOPENED_SESSION},5\n")
    cluster.require_outcomes(SESSION_COUNT + sweep_batch_count + 1)
    amount, reasons = cluster.read_rows(f"/v1/totals?session={REOPENED_SESSION}")[0]["amount"], cluster.count_reject_reasons()
    return report_result("amount=105 rejects={}", f"amount={amount} rejects={reasons}", amount == 105 and not reasons)


run_isolated(run_case)
