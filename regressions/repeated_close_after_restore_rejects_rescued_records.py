"""During an archive pause, January's last records are billed and January is closed (closeBy). The cluster is then restored.

The lost close is repeated before the rescued records are sent. Each must be billed once. --control repeats it only after dismiss-loss."""
from archive_support import RestoredCluster
from credits_support import start_cluster, sum_totals
from harness import IS_CONTROL, format_job_configuration, report_result, require_condition, run_isolated, wait_until

CLOSE_ARGUMENTS = ("job", "upgrade", "--job-option", "closed_through=2026-01-01")


def post_amounts(cluster, first_sequence, end_sequence):
    cluster.post_records("site_id,stream_id,sequence,account,period,amount\n" + "".join(f"1,1,{index},{index % 5},2026-01-01,10\n" for index in range(first_sequence, end_sequence)))
    cluster.require_outcomes(end_sequence)


def run_case(work_directory):
    former = start_cluster(work_directory, format_job_configuration(work_directory, "ClosingCreditJob"))
    post_amounts(former, 0, 100)
    former.run_tally("backup", check=True)
    former.run_tally("archive", "pause", check=True)
    post_amounts(former, 100, 200)
    former.run_tally(*CLOSE_ARGUMENTS, check=True)
    expected_total = sum_totals(former, "amount")
    former.stop_cluster()
    restored = RestoredCluster(work_directory)
    restored.restore_archive(f"{work_directory}/archive", "--workers", "2", "--coordinators", "1")
    former.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", "--after-batch", str(restored.last_batch), check=True)
    restored.start_cluster()
    require_condition(wait_until(restored.read_audit_totals, 60), "the restored cluster answers no read")
    restored.run_tally("job", "status")
    if not IS_CONTROL:
        restored.run_tally(*CLOSE_ARGUMENTS)
    restored.run_tally("cluster", "dismiss-loss", restored.loss_number, "--schema-only", check=True)
    restored.run_tally("send", f"{work_directory}/rescued/records.csv")
    restored.run_tally("cluster", "dismiss-loss", restored.loss_number, check=True)
    restored.run_tally(*CLOSE_ARGUMENTS, check=True)
    restored.run_tally("audit", "reconcile")
    reasons = restored.count_reject_reasons()
    if reasons:
        restored.run_tally("ledger", "rejects", "--output", f"{work_directory}/rejects.csv", check=True)
        restored.run_tally("send", f"{work_directory}/rejects.csv")
    total = sum_totals(restored, "amount")
    return report_result(f"amount={expected_total} rejects={{}}", f"amount={total} rejects={reasons}", total == expected_total)


run_isolated(run_case)
