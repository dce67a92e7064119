"""Every node but one worker is restored, and billing continues. That worker's return has a way out."""
import json

from harness import Cluster, create_records, format_records, report_result, require_condition, run_isolated, wait_until


def run_case(work_directory):
    cluster = Cluster(work_directory, coordinator_count=1, configuration="settings.checkpoint_interval_millis = 1000")
    restored_names = ("coordinator-0", "ledger-0", "worker-0", "worker-1")
    resolution = ("cluster", "resolve-fork", "--yes", "--accept-loss", "worker-2")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(0, 10)))
    cluster.require_outcomes(10)
    cluster.stop_cluster()
    cluster.copy_data(f"{work_directory}/backup")
    cluster.start_cluster()
    cluster.post_records(format_records(create_records(10, 20)))
    cluster.require_outcomes(20)
    wait_for_release(cluster)
    cluster.stop_cluster()
    cluster.restore_data(f"{work_directory}/backup", *restored_names)
    cluster.start_nodes(*restored_names)
    cluster.post_records(format_records(create_records(20, 30)))
    cluster.require_outcomes(20)
    wait_for_release(cluster)
    cluster.start_nodes("worker-2")
    require_condition(wait_until(lambda: "history_forked" in cluster.list_alarm_codes(), 60), "the fork")
    require_condition(cluster.run_tally(*resolution).returncode != 0, "a refusal while worker-2 has its data")

    cluster.stop_cluster()
    cluster.run_tally("cluster", "export-records", "--output", f"{work_directory}/rescued", check=True)
    cluster.delete_data("worker-2")
    cluster.start_cluster(check=False)
    require_condition(wait_until(lambda: cluster.send_request("worker-2", "/health")[0] == 200, 60), "the start of worker-2")
    cluster.run_tally(*resolution, check=True)
    cluster.run_tally("send", f"{work_directory}/rescued/records.csv", check=True)
    cluster.post_records(format_records(create_records(10, 20)))
    wait_until(lambda: count_billed_records(cluster) == 30, 60)
    return report_result(30, count_billed_records(cluster), count_billed_records(cluster) == 30)


def count_billed_records(cluster):
    return sum(row["record_count"] for row in cluster.read_rows("/v1/totals") or [])


def wait_for_release(cluster):
    def is_released():
        status = json.loads(cluster.send_request("coordinator-0", "/v1/status")[1])
        return status["released_batch"] == status["planned_batch"]

    require_condition(wait_until(is_released, 60), "the release of every batch")


run_isolated(run_case)
