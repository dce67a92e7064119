"""After one worker's disk is lost, `input_uncopied` must not name the healthy worker whose blocks repair is copying.

A low repair_bytes_per_second stands for a large log. --control keeps the default rate."""
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, log_step, report_result, run_isolated, wait_until

REQUEST_COUNT = 30
REQUEST_ROW_COUNT = 50_000


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="" if IS_CONTROL else "settings.repair_bytes_per_second = 250000")
    cluster.start_cluster()
    cluster.wait_for_replication()
    cluster.kill_nodes("ledger-0", "worker-2")
    for request_index in range(REQUEST_COUNT):
        sequences = range(request_index * REQUEST_ROW_COUNT, (request_index + 1) * REQUEST_ROW_COUNT)
        cluster.post_records(format_records((1, 1, sequence, 1000 + sequence % 20, START_MILLIS, sequence * 2_654_435_761 % 10**12, sequence * 40_503_000_017 % 10**12)
                                            for sequence in sequences), names=["worker-1"])
        time.sleep(0.5)
    cluster.kill_nodes("worker-0")
    cluster.delete_data("worker-0")
    cluster.start_nodes("worker-0", "worker-2", "ledger-0")
    alarms = {}

    def is_billed():
        for alarm in cluster.get_leader_status().get("alarm_details", []):
            if alarms.setdefault(alarm["code"], alarm) is alarm:
                log_step(alarm, f"repaired_bytes={sum(cluster.read_metric(name, 'block_repaired_bytes_total') for name in cluster.get_names('worker')):.0f}")
        return cluster.read_audit_totals().get("billed") == REQUEST_COUNT * REQUEST_ROW_COUNT

    is_complete = wait_until(is_billed, 150)
    return report_result("is_complete=True without input_uncopied", f"is_complete={is_complete} alarms={sorted(alarms)}", is_complete and "input_uncopied" not in alarms)


run_isolated(run_case)
