"""The ledger node is down, batches wait, and the leader changes. The dashboard's latency sample must name the batch whose age it shows.

A click on the spike selects the sample's latency_batch. --control keeps the leader."""
import json

from harness import Cluster, IS_CONTROL, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def read_cut_times(cluster):
    """Returns the leader's batch numbers by cut_time_millis."""
    return {batch["cut_time_millis"]: batch["batch"] for batch in cluster.get_leader_status().get("batches", [])}


def read_samples(cluster, name):
    status, body = cluster.send_request(name, "/v1/status")
    return json.loads(body)["samples"] if status == 200 else []


def run_case(work_directory):
    cluster = Cluster(work_directory, worker_count=2)
    cluster.start_cluster(timeout=240)
    cluster.post_records(format_records(create_records(0, 100)), timeout=120)
    cluster.require_outcomes(100, timeout=120)
    require_condition(cluster.wait_for_replication(120), "fully_replicated is false before the fault")
    cluster.kill_nodes("ledger-0")
    batches_by_cut_time = read_cut_times(cluster)
    for first_sequence in (100, 200):
        cluster.post_records(format_records(create_records(first_sequence, first_sequence + 100)), timeout=120)
        wait_until(lambda: read_cut_times(cluster).keys() - batches_by_cut_time.keys(), 10)
        batches_by_cut_time |= read_cut_times(cluster)
    leader = {}
    require_condition(wait_until(lambda: leader.update(cluster.get_leader_status()) or leader, 120), "no coordinator reports leader_status")
    former_name = None if IS_CONTROL else leader["name"]
    if former_name:
        cluster.kill_nodes(former_name)
    spikes = []

    def collect_spikes():
        """Collects the current leader's samples that show the age of a batch in batches_by_cut_time."""
        name = cluster.get_leader_status().get("name")
        samples = read_samples(cluster, name)[-1:] if name and name != former_name else []
        spikes.extend(sample for sample in samples if sample["latency_millis"] and sample["time_millis"] - sample["latency_millis"] in batches_by_cut_time)
        return spikes
    if not wait_until(collect_spikes, 40):
        return report_result("a sample with the age of a waiting batch", f"no such sample for batches={sorted(batches_by_cut_time.values())}", False)
    expected, actual = batches_by_cut_time[spikes[0]["time_millis"] - spikes[0]["latency_millis"]], spikes[0]["latency_batch"]
    return report_result(f"latency_batch={expected}", f"latency_batch={actual} with the age of batch={expected}", actual == expected)


run_isolated(run_case)
