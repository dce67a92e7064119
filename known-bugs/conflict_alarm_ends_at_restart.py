"""Two attempts of one batch differ, and the batch is published. The alarm ends 30 s after the ledger node restarts, with the job unchanged.

standby_partition_percent=100 makes two workers compute every partition. One record's result depends on a static counter. The script
then sends ordinary records for 50 s, and restarts the ledger node after 5 s. --control leaves out the restart."""
import time

from harness import Cluster, IS_CONTROL, format_job_configuration, report_result, run_isolated


def format_job_records(first_sequence, rows):
    return "site_id,stream_id,sequence,account,kind,amount\n" + "".join(f"1,1,{first_sequence + index},{','.join(map(str, row))}\n" for index, row in enumerate(rows))


def run_case(work_directory):
    configuration = format_job_configuration(work_directory, "KeyedCounterJob") + "settings { standby_partition_percent = 100 }"
    cluster = Cluster(work_directory, coordinator_count=1, configuration=configuration)
    expected = "after a checksum conflict, an alarm stays until an operator acts"
    cluster.start_cluster()
    for index in range(5):
        cluster.post_records(format_job_records(1000 * index, [(f"account-{row_index % 97}", "usage", 1) for row_index in range(1000)]))
        time.sleep(1)
    cluster.require_outcomes(5000)
    cluster.post_records(format_job_records(5000, [("other", "usage", 1)] * 1000 + [("account-0", "fee", 1)]))
    fee_time, alarm_seconds = time.monotonic(), []
    for index in range(100):
        cluster.post_records(format_job_records(6001 + index, [(f"account-{index % 97}", "usage", 1)]))
        if cluster.list_alarm_codes():
            alarm_seconds.append(round(time.monotonic() - fee_time))
        time.sleep(0.5)
        if index == 10:
            if not alarm_seconds:
                return report_result(expected, "the attempts did not differ", True)
            if not IS_CONTROL:
                cluster.kill_nodes("ledger-0")
                cluster.start_nodes("ledger-0")
    conflict_count, alarms = cluster.read_metric("ledger-0", "ledger_checksum_conflicts_total"), cluster.list_alarm_codes()
    return report_result(expected, f"ledger_checksum_conflicts_total={conflict_count:.0f} first_and_last_alarm_seconds={alarm_seconds[:1] + alarm_seconds[-1:]} "
                         f"alarms_at_end={alarms} billed={cluster.read_audit_totals()['billed']} of 6101", bool(alarms))


run_isolated(run_case)
