"""Restores a cluster that had moved its ledger, and starts the former ledger node beside it."""
import time

from harness import IS_CONTROL, create_records, format_records, log_step, read_file, report_result, require_condition, wait_until
from operator_support import HostCluster, JVM_OPTIONS, count_billed_records

HOSTS = "127.0.0.11,127.0.0.12,127.0.0.13"
ADDED_ENTRY = 'nodes += { name = ledger-1, role = ledger, host = "127.0.0.14", node_port = 7500, http_port = 7501 }\n'


def finalize_upgrade(cluster):
    """The documented last step of a set-up by `tally node`. The leader refuses until every node has connected."""
    require_condition(wait_until(lambda: cluster.run_tally("cluster", "finalize-upgrade", quiet=True).returncode == 0, 120), "the cluster was not finalized")
    require_condition(wait_until(lambda: all(cluster.read_metric(name, "feature_level") == 5 for name in cluster.processes), 30), "a node lacks feature_level=5")


def run_former_ledger_case(work_directory, restores_level_4, stays_at_level_4=False):
    former = HostCluster(f"{work_directory}/former")
    former.run_tally("cluster", "init", "--hosts", HOSTS, "--coordinators", "1", "--workers", "2", "--ledger-shards", "1", "--partitions", "6",
                     "--archive", f"{work_directory}/archive", check=True, quiet=True)
    former.edit_configuration(lambda text: text + JVM_OPTIONS + "first_ledger_nodes = [ledger-0]\n")
    former.copy_bundles()
    former.start_nodes(*former.get_names())
    if not restores_level_4:
        finalize_upgrade(former)
    former.post_records(format_records(create_records(0, 100)), timeout=90)
    former.edit_configuration(lambda text: text + ADDED_ENTRY)
    former.copy_bundles()
    former.start_nodes("ledger-1")
    former.run_tally("cluster", "add-ledger", "ledger-1", check=True)
    former.run_tally("cluster", "remove-ledger", "ledger-0", check=True)
    former.edit_configuration(lambda text: text)
    former.copy_bundles()
    former.require_outcomes(100)
    former.run_tally("backup", check=True)
    former.kill_nodes(*former.processes)

    restored = HostCluster(f"{work_directory}/restored")
    restored.run_tally("restore", "--archive", f"{work_directory}/archive", "--hosts", HOSTS, "--coordinators", "1", "--workers", "2",
                       "--credentials", f"{former.directory}/credentials", check=True, quiet=True)
    restored.edit_configuration(lambda text: text + JVM_OPTIONS)
    restored.copy_bundles()
    restored.start_nodes(*restored.get_names())
    restored.post_records(format_records(create_records(100, 200)), timeout=90)
    restored.require_outcomes(200)
    if restores_level_4 and not stays_at_level_4:
        finalize_upgrade(restored)
    if not IS_CONTROL:
        former.start_nodes("ledger-1")
        require_condition(wait_until(lambda: former.send_request("ledger-1", "/health")[0] == 200 or former.processes["ledger-1"].poll() is not None, 60), "ledger-1 does not start")
        wait_until(lambda: restored.processes["ledger-0"].poll() is not None, 10)
        former.kill_nodes("ledger-1")
    if restored.processes["ledger-0"].poll() is not None:
        log_step("ledger-0 has exited:", read_file(f"{restored.directory}/logs/ledger-0.log").splitlines()[-1])
        restored.start_nodes("ledger-0")
        time.sleep(5)
    restored.post_records(format_records(create_records(200, 300)))
    is_billed = wait_until(lambda: count_billed_records(restored) == 300, 20)
    log_step(restored.get_leader_status().get("waiting_for"), restored.list_alarm_codes())
    return report_result("billed_count=300 ledger_exit_code=None", f"billed_count={count_billed_records(restored)} ledger_exit_code={restored.processes['ledger-0'].poll()}", is_billed)
