"""A job overflows the stack for 2% of a request of 12,000 records. With --restart, an upgrade instead adds a restartWhen that
overflows it for one existing key. All billing stops, also for a later valid record of another site. The script then upgrades the job to
a correct version, and logs the result, which does not change the verdict.

--control sends no record that meets the defect."""
import sys

from harness import IS_CONTROL, format_job_configuration, log_step, report_result, run_isolated
from time_support import create_small_cluster

HEADER, RECORD_COUNT, TIMEOUT_SECONDS = "site_id,stream_id,sequence,subscriber,bytes\n", 12_000, 40
IS_RESTART = "--restart" in sys.argv


def format_record(sequence):
    has_defect = not IS_CONTROL and sequence % 50 == 0
    return f"1,1,{sequence},{13 if has_defect else 100 + sequence % 100},{13 if has_defect else 1}\n"


def run_case(work_directory):
    cluster = create_small_cluster(work_directory, format_job_configuration(work_directory, "OverflowingJob", defect="none" if IS_RESTART else "map"))
    cluster.start_cluster()
    cluster.post_records(HEADER + "".join(map(format_record, range(RECORD_COUNT))))
    if IS_RESTART:
        cluster.require_outcomes(RECORD_COUNT)
        cluster.run_tally("job", "upgrade", "--job-option", "defect=restart", "--timeout", "5s")
    cluster.post_records(f"{HEADER}2,1,0,500,1\n")
    is_published = cluster.wait_for_outcomes(RECORD_COUNT + 1, TIMEOUT_SECONDS)
    actual = f"billed={cluster.read_audit_totals().get('billed')} of record_count={RECORD_COUNT + 1} alarms={cluster.list_alarm_codes()}"
    if not is_published:
        cluster.run_tally("job", "upgrade", "--job-option", "defect=none")
        cluster.wait_for_outcomes(RECORD_COUNT + 1, 30)
        log_step(f"after the upgrade: {cluster.read_audit_totals()} rejects={cluster.count_reject_reasons()}")
    return report_result(f"the valid records are billed within {TIMEOUT_SECONDS} s", actual, is_published)


run_isolated(run_case)
