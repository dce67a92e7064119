"""The operator copies the stopped cluster's directories, and then moves the archive. The cluster publishes further batches to the new store.
All directories are then rolled back to the copy. The former store has a move marker, but the leader reads only manifests, so it is not fenced.
It shows lower totals, publishes other batches under the same numbers, and confirms records in a store that `restore` and `archive verify` refuse.

--control does not move the archive. The rolled-back cluster is then fenced."""
import glob
import subprocess

from archive_support import read_visible_batch
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until, write_file


def run_case(work_directory):
    former_url, next_url = f"{work_directory}/archive-1", f"{work_directory}/archive-2"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{former_url}"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/copy")
    cluster.start_cluster()
    if not IS_CONTROL:
        cluster.run_tally("archive", "pause", check=True)
        cluster.run_tally("archive", "enable", next_url, check=True)
        require_condition(wait_until(lambda: glob.glob(f"{former_url}/moves/*"), 60), "the former store has no move marker")
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    log_step(f"billed=200 visible_batch={read_visible_batch(cluster)}")
    cluster.stop_cluster()
    cluster.restore_data(f"{work_directory}/copy")
    cluster.start_cluster(check=False)
    is_fenced = wait_until(lambda: "archive_fenced" in cluster.list_alarm_codes(), 15)
    if not is_fenced:
        write_file(f"{work_directory}/later.csv", format_records(create_records(200, 210)))
        cluster.run_tally("send", f"{work_directory}/later.csv", timeout=60)
        log_step(f"visible_batch={read_visible_batch(cluster)}")
        verification = subprocess.run(["bin/tally", "archive", "verify", "--archive", former_url], capture_output=True, text=True)
        log_step(f"verify: exit_code={verification.returncode} {verification.stderr}")
    return report_result("archive_fenced, and no read", f"alarms={cluster.list_alarm_codes()} billed={cluster.read_audit_totals().get('billed')}", is_fenced)


run_isolated(run_case)
