"""If `archive resume` exits with 0, the archive is no longer paused.

The coordinators' disks are lost during a pause, and the command runs before `resolve-fork`. --control runs it afterwards."""
import json

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, configuration=f'archive = "{work_directory}/archive"')
    coordinators = cluster.get_names("coordinator")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    cluster.run_tally("archive", "pause", check=True)
    cluster.post_records(format_records(create_records(100, 200)))
    cluster.require_outcomes(200)
    cluster.kill_nodes(*coordinators)
    cluster.delete_data(*coordinators)
    cluster.start_nodes(*coordinators)
    require_condition(wait_until(lambda: "history_forked" in cluster.list_alarm_codes(), 60), "no alarm history_forked")
    if IS_CONTROL:
        cluster.run_tally("cluster", "resolve-fork", "--yes", check=True)
    exit_code = cluster.run_tally("archive", "resume").returncode
    if not IS_CONTROL:
        cluster.run_tally("cluster", "resolve-fork", "--yes", check=True)
    cluster.post_records(format_records(create_records(200, 300)))
    cluster.require_outcomes(300)
    state = json.loads(cluster.run_tally("archive", "status", "--json").stdout)["state"].lower()
    return report_result("exit_code is not 0, or state=active", f"exit_code={exit_code} state={state}", exit_code != 0 or state == "active")


run_isolated(run_case)
