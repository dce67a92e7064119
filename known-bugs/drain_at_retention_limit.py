"""Removing running workers from a cluster at its retention limit loses recent originals, while older blocks stay.

--control keeps the default retained_block_bytes, which the script does not reach."""
import random
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    configuration = "settings { checkpoint_interval_millis = 1000" + (" }" if IS_CONTROL else ", retained_block_bytes = 1000000 }")
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=6, configuration=configuration)
    cluster.start_cluster()
    bodies = []

    def send_round(record_count):
        for name in cluster.get_names("worker"):
            bodies.append(format_records([(1, len(bodies), index, 1000 + index, START_MILLIS, random.getrandbits(30), random.getrandbits(30)) for index in range(record_count)]))
            cluster.post_records(bodies[-1], names=[name])

    for _ in range(60):
        send_round(1000)
    newest_bodies = bodies[-6:]
    for _ in range(6):
        send_round(50)
        time.sleep(1)
    for name in cluster.get_names("worker")[3:]:
        cluster.run_tally("cluster", "remove-worker", name, check=True)
        del cluster.addresses[name]
        require_condition(wait_until(lambda: cluster.get_leader_status().get("fully_replicated"), 60), "fully_replicated stays false")
    for body in newest_bodies:
        cluster.post_records(body)
    require_condition(wait_until(lambda: sum(cluster.read_audit_totals()[field] for field in ("duplicate", "rejected")) >= 6000, 80), "the resends stay pending")
    return report_result("duplicate=6000 rejected=0", cluster.read_audit_totals(), not cluster.count_reject_reasons())


run_isolated(run_case)
