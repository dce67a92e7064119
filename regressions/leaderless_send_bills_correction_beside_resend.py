"""After the archive was copied, a site reuses 10 ids, and the operator bills those conflicts with --bill-anyway. The cluster is restored from the copy, the site resends,
and the loss is dismissed. The corrections are sent again while no leader answers. `tally send` must fail or leave them out (docs/backup.md: it "needs a leader").

The sender's cluster.conf lacks the setting `restored`: the cluster was restored at feature level 4 and then finalized, or, with --former-configuration,
it was restored at level 5 under the same addresses and the sender has kept its file. --control leaves the coordinator running."""
import shutil
import sys

from clients_support import read_current_totals
from credits_support import sum_totals
from harness import IS_CONTROL, START_MILLIS, format_records, log_step, read_file, report_result, run_isolated
from level_4_support import finalize_upgrade, start_at_level_4
from operator_support import LocalCluster

USES_FORMER_CONFIGURATION = "--former-configuration" in sys.argv


def run_case(work_directory: str) -> bool:
    archive_directory, copy_directory, rejects_path = (f"{work_directory}/{name}" for name in ("archive", "copy", "rejects.csv"))
    former = LocalCluster(work_directory, coordinator_count=1, configuration=f'archive = "{archive_directory}"')
    former.start_cluster() if USES_FORMER_CONFIGURATION else start_at_level_4(former)
    former.post_records(format_records([(1, 2, 0, 2000, START_MILLIS, 1000, 1)]))
    former.require_outcomes(1)
    former.run_tally("backup", check=True)
    former.stop_cluster()
    shutil.copytree(archive_directory, copy_directory)
    former.start_cluster()
    former.post_records(format_records([(1, 1, sequence, 1000, START_MILLIS, 0, 1) for sequence in range(10)]))
    former.require_outcomes(11)
    latest_body = format_records([(1, 1, sequence, 1001, START_MILLIS, 10, 1) for sequence in range(10)])
    former.post_records(latest_body)
    former.require_outcomes(21)
    former.run_tally("ledger", "rejects", "--site", "1", "--reason", "sequence_conflict", "--bill-anyway", "--output", rejects_path, check=True)
    former.run_tally("send", rejects_path, check=True)
    former_bytes = sum_totals(former)
    former.stop_cluster()

    restored = former.restore_archive(f"{work_directory}/restored", copy_directory, "--from-copy", "--coordinators", "1", "--workers", "3")
    restored.start_cluster()
    sender = restored
    if USES_FORMER_CONFIGURATION:
        log_step(former.addresses, restored.addresses)
        former.addresses = restored.addresses
        former.write_configuration()
        shutil.copy(f"{restored.directory}/admin.secret", former.directory)
        sender = former
    else:
        finalize_upgrade(restored)
    log_step(f"has_setting={'restored' in read_file(f'{sender.directory}/cluster.conf').replace(work_directory + '/restored', '')}")
    restored.post_records(latest_body)
    restored.require_outcomes(11)
    restored.run_tally("cluster", "dismiss-loss", "1", check=True)
    read_current_totals(restored)
    if not IS_CONTROL:
        restored.kill_nodes("coordinator-0")
    exit_code = sender.run_tally("send", rejects_path, "--timeout=20s", "--publication-timeout=1s").returncode
    restored.start_cluster()
    read_current_totals(restored)
    log_step(f"exit_code={exit_code} alarms={restored.list_alarm_codes()}")
    return report_result(f"uplink_bytes={former_bytes}", f"uplink_bytes={sum_totals(restored)}", sum_totals(restored) == former_bytes)


run_isolated(run_case)
