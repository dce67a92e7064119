"""Clusters, input files and queries for the scripts about disputes, credits and invoices."""
import csv
import io
import json
import os
import re
import subprocess

import harness
from harness import Cluster, find_source_file, write_file

FILE_HEADER = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n"
CREDIT_HEADER = "site_id,stream_id,sequence,account,amount"
JANUARY_TIME = "2026-01-10T09:00:00Z"


def start_cluster(work_directory, configuration='job = "period-totals"\n', has_archive=True, batch_interval="200ms"):
    """Starts one coordinator, one ledger node and two workers. The archive is work_directory/archive."""
    archive_setting = f'archive = "{work_directory}/archive"\n' if has_archive else ""
    cluster = Cluster(work_directory, coordinator_count=1, worker_count=2, configuration=f"{archive_setting}batch_interval = {batch_interval}\n{configuration}")
    cluster.start_cluster()
    return cluster


def start_level_4_cluster(cluster):
    """Starts a new cluster without finalizing it. With --control, it starts at feature level 5."""
    cluster.start_nodes("coordinator-0")
    if not harness.IS_CONTROL:
        os.remove(f"{cluster.directory}/run/first-start")
    cluster.start_cluster()


def create_file(work_directory, file_name, amounts, event_time=JANUARY_TIME):
    """Writes a usage file without ids, with one row of subscriber 1 for each uplink_bytes value in amounts."""
    path = f"{work_directory}/{file_name}"
    write_file(path, FILE_HEADER + "".join(f"1,{event_time},{amount},0\n" for amount in amounts))
    return path


def send_named_file(cluster, path, source_name, *options, check=True, timeout=120):
    return cluster.run_tally("send", path, "--assign-ids", "--source-name", source_name, *options, check=check, timeout=timeout)


def post_usage(cluster, sequence, amount, event_time=JANUARY_TIME, subscriber_id=1):
    """Posts the record 1/1/sequence, and waits until sequence + 1 records have an outcome."""
    cluster.post_records(f"{harness.USAGE_HEADER}1,1,{sequence},{subscriber_id},{event_time},{amount},0\n")
    cluster.require_outcomes(sequence + 1)


def start_tally(cluster, *arguments):
    return subprocess.Popen(cluster.create_command(*arguments), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def finish_tally(process, timeout=120):
    """Waits for a process of start_tally, logs its output, and returns its exit code."""
    output = process.communicate(timeout=timeout)[0]
    harness.log_step(f"tally {' '.join(process.args[1:3])}: exit_code={process.returncode} {output.strip()[-700:]}")
    return process.returncode


def sum_totals(cluster, field_name="uplink_bytes"):
    return sum(int(row[field_name]) for row in cluster.require_rows("/v1/totals"))


def list_records(cluster, *key_values):
    """Returns the exit code and the rows of `records get`."""
    result = cluster.run_tally("records", "get", *key_values, "--format", "jsonl")
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def export_invoice(cluster, period, position):
    """Returns the sum of uplink_bytes and the next position, or (0, position) if the export is refused."""
    result = cluster.run_tally("ledger", "export", "--period", period, "--adjustments-after-batch", position)
    if result.returncode != 0:
        return 0, position
    amount = sum(int(row["uplink_bytes"]) for row in csv.DictReader(io.StringIO(result.stdout)))
    return amount, re.search(r"--adjustments-after-batch (\S+)", result.stderr).group(1)


def count_parquet_rows(path):
    """Returns the row count from the footer of a Parquet file, through ParquetRowCounter.java and the product's Parquet library."""
    library_directory = subprocess.run(["bin/build"], capture_output=True, text=True, check=True).stdout.strip()
    class_path = ":".join(f"{directory}/*" for directory, _, _ in os.walk(library_directory))
    command = ["java", "-XX:-UsePerfData", "-cp", class_path, find_source_file("ParquetRowCounter.java"), path]
    return int(subprocess.run(command, capture_output=True, text=True, check=True).stdout)


def start_credit_cluster(work_directory, batch_interval="200ms", **job_options):
    """Starts a cluster that runs CreditJob.java."""
    return start_cluster(work_directory, harness.format_job_configuration(work_directory, "CreditJob", **job_options), batch_interval=batch_interval)


def create_kafka_command(*arguments):
    return ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", os.environ["KAFKA_CLASSPATH"], *arguments]


def start_kafka(work_directory):
    """Starts one broker that is its own controller, creates the topic `usage`, and returns the bootstrap server."""
    path, bootstrap_server = f"{work_directory}/kafka.properties", "127.0.0.1:9091"
    write_file(path, "\n".join((
        "process.roles=broker,controller", "node.id=0", f"listeners=PLAINTEXT://{bootstrap_server},CONTROLLER://127.0.0.1:9090", "controller.listener.names=CONTROLLER",
        "controller.quorum.voters=0@127.0.0.1:9090", f"log.dirs={work_directory}/kafka", "group.initial.rebalance.delay.ms=0", "log.cleaner.enable=false",
        "offsets.topic.num.partitions=1", "offsets.topic.replication.factor=1", "log.index.size.max.bytes=1000000")))
    subprocess.run(create_kafka_command("kafka.tools.StorageTool", "format", "--cluster-id=creditscreditscreditsA", f"--config={path}"), check=True, capture_output=True)
    subprocess.Popen(create_kafka_command("kafka.Kafka", path), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    subprocess.run(create_kafka_command("org.apache.kafka.tools.TopicCommand", "--bootstrap-server", bootstrap_server, "--create", "--topic", "usage"), check=True, capture_output=True)
    return bootstrap_server


def produce_message(bootstrap_server, message):
    command = create_kafka_command("org.apache.kafka.tools.ConsoleProducer", "--bootstrap-server", bootstrap_server, "--topic", "usage")
    subprocess.run(command, input=message + "\n", text=True, check=True, capture_output=True)
