"""A restore is run by mistake and fences the cluster. The operator follows docs/archive.md: `archive pause`, and `archive enable` with an empty store.
The cluster bills further records. The former store must then be refused, but the mistaken claim voids its move marker.
`archive verify` passes, and `restore` succeeds without the later records and without fencing the running cluster.

--control moves the archive without the mistaken restore."""
import glob
import subprocess

from archive_support import RestoredCluster
from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    former_url, next_url = f"{work_directory}/archive-1", f"{work_directory}/archive-2"
    cluster = Cluster(work_directory, worker_count=2, coordinator_count=1, configuration=f'archive = "{former_url}"')
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("backup", check=True)
    if not IS_CONTROL:
        RestoredCluster(work_directory, "mistake").restore_archive(former_url)
        require_condition(wait_until(lambda: "archive_fenced" in cluster.list_alarm_codes(), 60), "the cluster is not fenced")
    cluster.run_tally("archive", "pause", check=True)
    cluster.run_tally("archive", "enable", next_url, check=True)
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    require_condition(wait_until(lambda: glob.glob(f"{former_url}/moves/*"), 60), "the former store has no move marker")
    verification = subprocess.run(["bin/tally", "archive", "verify", "--archive", former_url], capture_output=True, text=True)
    log_step(f"verify: exit_code={verification.returncode} {verification.stdout}{verification.stderr}")
    restored = RestoredCluster(work_directory)
    restore_code = restored.restore_archive(former_url, check=False).returncode
    billed_count = None
    if restore_code == 0:
        log_step(f"the running cluster has alarms={cluster.list_alarm_codes()} billed={cluster.read_audit_totals().get('billed')}")
        cluster.stop_cluster()
        restored.start_cluster()
        restored.require_outcomes(100)
        billed_count = restored.read_audit_totals()["billed"]
    return report_result("verify and restore refuse the former store, since the cluster has published 200 records",
                         f"verify_code={verification.returncode} restore_code={restore_code} restored_billed_count={billed_count}",
                         verification.returncode != 0 and restore_code != 0)


run_isolated(run_case)
