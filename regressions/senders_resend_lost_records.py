"""A spool and tally send get acknowledgements that no coordinator sees. All workers then return to an earlier snapshot, or the two that
have the records lose their disks. Both senders must resend exactly the lost records by themselves, the spool after its own restart.

--control damages no disk."""
import json
import os
import signal
import subprocess
import time

from harness import Cluster, IS_CONTROL, START_MILLIS, create_records, format_records, report_result, require_condition, run_isolated, wait_until, write_file

RECORD_COUNT = 100
AGENT_FILE = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n" + f"7,{START_MILLIS},1,1\n" * RECORD_COUNT


def run_agent(cluster, work_directory):
    class_path = subprocess.run(["bin/build"], capture_output=True, text=True, check=True).stdout.strip() + "/*"
    receivers = [f"{host}:{port + 2}" for host, port in map(cluster.addresses.get, cluster.get_names("worker"))]
    subprocess.run(["java", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", class_path, "examples/agent/FileAgent.java",
                    "2", f"{work_directory}/input", f"{work_directory}/spool", *receivers], check=True)


def lose_records(work_directory, restores_snapshot):
    os.makedirs(f"{work_directory}/input")
    cluster = Cluster(work_directory, coordinator_count=1)
    damaged_names = ["worker-0", "worker-1"]
    cluster.start_cluster()
    write_file(f"{work_directory}/input/published.csv", AGENT_FILE)
    run_agent(cluster, work_directory)
    cluster.require_outcomes(RECORD_COUNT)
    require_condition(cluster.wait_for_replication(), "fully_replicated is false")

    def count_acknowledged():
        return sum(cluster.read_metric(name, "ingest_records_total") for name in damaged_names)

    cluster.kill_nodes("coordinator-0", "worker-2")
    cluster.signal_nodes(signal.SIGSTOP, *damaged_names)
    cluster.copy_data(f"{work_directory}/snapshot", *damaged_names)
    cluster.signal_nodes(signal.SIGCONT, *damaged_names)
    expected_count = count_acknowledged() + 2 * RECORD_COUNT
    write_file(f"{work_directory}/input/lost.csv", AGENT_FILE)
    write_file(f"{work_directory}/usage.csv", format_records(create_records(0, RECORD_COUNT)))
    sender = subprocess.Popen(cluster.create_command("send", f"{work_directory}/usage.csv", "--publication-timeout=120s", "--json"), stdout=subprocess.PIPE, text=True)
    run_agent(cluster, work_directory)
    require_condition(wait_until(lambda: count_acknowledged() >= expected_count, 60), "the records were not acknowledged")
    time.sleep(1)

    cluster.kill_nodes(*damaged_names)
    if not IS_CONTROL:
        cluster.delete_data(*damaged_names)
        if restores_snapshot:
            cluster.restore_data(f"{work_directory}/snapshot", *damaged_names)
    cluster.start_cluster()
    is_published = json.loads(sender.communicate()[0])["published"]
    run_agent(cluster, work_directory)
    cluster.wait_for_outcomes(3 * RECORD_COUNT)
    totals = cluster.read_audit_totals()
    missing_count = sum(cluster.read_metric(name, "site_missing_records_total") for name in cluster.get_names("worker"))
    cluster.kill_nodes(*cluster.get_names())
    return {"billed": totals["billed"], "rejected": totals["rejected"], "reported_missing": missing_count, "published": is_published}


def run_case(work_directory):
    expected = [{"billed": 3 * RECORD_COUNT, "rejected": 0, "reported_missing": 0 if IS_CONTROL else 2 * RECORD_COUNT, "published": True}] * 2
    actual = [lose_records(f"{work_directory}/{restores_snapshot}", restores_snapshot) for restores_snapshot in (True, False)]
    return report_result(expected, actual, actual == expected)


run_isolated(run_case)
