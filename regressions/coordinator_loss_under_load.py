"""Under load, all coordinators lose their disks, then all are rolled back, and then two lose their disks beside a third that lags.

After each, one resolve-fork must give exact totals and leave every published batch as it was. --control only restarts the coordinators."""
import threading

from harness import Cluster, IS_CONTROL, create_records, format_records, log_step, report_result, require_condition, run_isolated, wait_until

REQUEST_RECORD_COUNT = 200


def run_case(work_directory):
    cluster = Cluster(work_directory, ledger_count=2,
                      configuration="settings { retained_block_bytes = 0, checkpoint_interval_millis = 2000 }")
    coordinators = cluster.get_names("coordinator")
    stop_event, record_counts, manifests_by_batch = threading.Event(), {1: 0, 2: 0}, {}

    def send_records(site_id):
        while not stop_event.wait(0.02):
            cluster.post_records(format_records(create_records(record_counts[site_id], record_counts[site_id] + REQUEST_RECORD_COUNT, site_id)), timeout=180)
            record_counts[site_id] += REQUEST_RECORD_COUNT

    def read_next_batches(batch_count):
        last_batch = max(len(manifests_by_batch), cluster.get_leader_status().get("published_batch", 0)) + batch_count

        def has_read_last_batch():
            while manifest := cluster.read_rows(f"/v1/batches/{len(manifests_by_batch) + 1}"):
                manifests_by_batch[len(manifests_by_batch) + 1] = manifest
            return len(manifests_by_batch) >= last_batch
        require_condition(wait_until(has_read_last_batch, 90, 0.1), f"batch={last_batch} is not published; alarms={cluster.list_alarm_codes()}")

    def restart_coordinators(running_names, damage_disks):
        cluster.kill_nodes(*running_names)
        if not IS_CONTROL:
            damage_disks()
        for name in coordinators:
            cluster.run_tally("cluster", "start", "--node", name, quiet=True)
        if not IS_CONTROL:
            cluster.run_tally("cluster", "resolve-fork", "--yes", check=True)
        read_next_batches(3)

    cluster.start_cluster()
    senders = [threading.Thread(target=send_records, args=[site_id]) for site_id in record_counts]
    for sender in senders:
        sender.start()
    read_next_batches(8)
    restart_coordinators(coordinators, lambda: (cluster.copy_data(f"{work_directory}/backup", *coordinators), cluster.delete_data(*coordinators)))
    restart_coordinators(coordinators, lambda: cluster.restore_data(f"{work_directory}/backup", *coordinators))
    cluster.kill_nodes(coordinators[0])
    read_next_batches(8)
    restart_coordinators(coordinators[1:], lambda: cluster.delete_data(*coordinators[1:]))
    stop_event.set()
    for sender in senders:
        sender.join()

    record_count = sum(record_counts.values())
    cluster.wait_for_outcomes(record_count)
    is_replicated = cluster.wait_for_replication()
    log_step(f"batch_count={len(manifests_by_batch)} alarms={cluster.list_alarm_codes()}")
    changed_batches = [batch for batch, manifest in manifests_by_batch.items() if cluster.read_rows(f"/v1/batches/{batch}") != manifest]
    totals = [(row["record_count"], row["uplink_bytes"]) for row in cluster.read_rows("/v1/totals")]
    expected_totals = [(record_count // 20, record_count // 2)] * 20
    return report_result(f"totals={set(expected_totals)} changed_batches=[] fully_replicated=True",
                         f"totals={set(totals)} changed_batches={changed_batches} fully_replicated={is_replicated}",
                         totals == expected_totals and not changed_batches and is_replicated)


run_isolated(run_case)
