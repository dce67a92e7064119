"""Two workers acknowledge records that no other node sees, and then both lose their disks. That loss must be reported until it is dismissed.

Before that, each loses its disk alone, which must raise no alarm. --control keeps the second disk."""
import time

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated


def read_report(cluster):
    """Returns the alarms, reconcile's exit code, whether it prints "Balanced", and the billed records."""
    time.sleep(3)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")
    result = cluster.run_tally("audit", "reconcile")
    return cluster.list_alarm_codes(), result.returncode, "Balanced" in result.stdout + result.stderr, cluster.read_audit_totals()["billed"]


def replace_disks(cluster, *names):
    cluster.kill_nodes(*names)
    cluster.delete_data(*names)
    cluster.start_cluster()


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1)
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 100)))
    cluster.require_outcomes(100)
    reports = {"start": read_report(cluster)}
    for name in ("worker-0", "worker-1"):
        replace_disks(cluster, name)
        reports[name] = read_report(cluster)
    expected = dict.fromkeys(reports, ([], 0, True, 100))

    cluster.kill_nodes("coordinator-0", "worker-2")
    cluster.post_records(format_records(create_records(100, 1100)), names=["worker-0"])
    replace_disks(cluster, *(["worker-0"] if IS_CONTROL else ["worker-0", "worker-1"]))
    reports["both"] = read_report(cluster)
    cluster.stop_cluster()
    cluster.start_cluster()
    reports["restart"] = read_report(cluster)
    expected |= dict.fromkeys(("both", "restart"), ([], 0, True, 1100) if IS_CONTROL else (["input_possibly_lost"], 1, False, 100))

    cluster.post_records(format_records(create_records(0, 1100)))
    cluster.require_outcomes(1100)
    reports["dismissals"] = [cluster.run_tally("cluster", "dismiss-loss", number).returncode for number in ("2", "1")]
    reports["end"] = read_report(cluster)
    expected |= {"dismissals": [1, 1 if IS_CONTROL else 0], "end": ([], 0, True, 1100)}
    return report_result(expected, reports, reports == expected)


run_isolated(run_case)
