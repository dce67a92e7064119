"""Small clusters, restores, fake clocks and a Kafka broker."""
import csv
import glob
import http.client
import io
import json
import os
import re
import shutil
import ssl
import subprocess
import time

from harness import Cluster, find_source_file, read_file, require_condition, wait_until, write_file

DAY_MILLIS = 86_400_000
CREDENTIAL_RELOAD_SECONDS = 8


def create_cluster(work_directory, configuration="", coordinator_count=1, **counts):
    """Starts a cluster with two workers and a batch interval of 200 ms."""
    cluster = Cluster(work_directory, **{"worker_count": 2} | counts, coordinator_count=coordinator_count, configuration="batch_interval = 200ms\n" + configuration)
    cluster.start_cluster()
    return cluster


def restore_cluster(work_directory, archive_url, name="restored", base_port=8000):
    """Restores archive_url into a new directory, and starts that cluster."""
    restored = Cluster(f"{work_directory}/{name}", worker_count=2, coordinator_count=1)
    shutil.rmtree(restored.directory)
    restored.addresses = {node: ("127.0.0.1", base_port + offset) for node, offset in zip(restored.get_names(), (0, 2, 4, 7))}
    restored.run_tally("restore", "--archive", archive_url, "--coordinators", "1", "--workers", "2", "--base-port", str(base_port), check=True)
    with open(f"{restored.directory}/cluster.conf", "a") as file:
        file.writelines(f'\njvm_options.{role} = ["-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n' for role in ("coordinator", "ledger", "worker"))
    restored.start_cluster()
    return restored


def export_rows(cluster, *options):
    return list(csv.DictReader(io.StringIO(cluster.run_tally("ledger", "export", *options, check=True, quiet=True).stdout)))


def list_records(cluster, *values):
    """Returns the rows that 'records get' prints for the key values, and logs its standard error."""
    result = cluster.run_tally("records", "get", *values, "--format", "jsonl", quiet=True)
    if result.stderr.strip():
        print(f"records get: exit_code={result.returncode} {result.stderr.strip()[-400:]}")
    return [json.loads(line) for line in result.stdout.splitlines()]


def sum_totals(cluster, field_name):
    rows = cluster.read_rows("/v1/totals")
    require_condition(rows is not None, "no ledger node answered GET /v1/totals")
    return sum(int(row[field_name]) for row in rows)


def start_with_fake_clock(cluster, name, offset_path):
    """Starts the node name with a wall clock whose offset is the content of offset_path. Its monotonic clock is unchanged."""
    library_paths = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    require_condition(library_paths, "libfaketime is not installed")
    write_file(offset_path, "+0")
    environment = {"LD_PRELOAD": library_paths[0], "FAKETIME_TIMESTAMP_FILE": offset_path, "FAKETIME_CACHE_DURATION": "1",
                   "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    subprocess.run(cluster.create_command("cluster", "start", "--node", name), env=os.environ | environment, check=True, capture_output=True)


def wait_for_leader(cluster, timeout=60):
    require_condition(wait_until(cluster.get_leader_status, timeout), f"no leader within timeout={timeout} s")
    return cluster.get_leader_status()["name"]


def add_ledger_node(cluster, name):
    """Follows the steps for separate machines in docs/membership.md. The configuration must have first_ledger_nodes."""
    cluster.assign_address(name)
    cluster.write_configuration()
    cluster.start_nodes(name)
    cluster.run_tally("cluster", "add-ledger", name, check=True)


class KafkaBroker:
    """One broker with the topic TOPIC, and a read_committed consumer of that topic."""

    ADDRESS = "127.0.0.1:9092"
    TOPIC = "alerts"

    def __init__(self, work_directory, properties=""):
        self.work_directory, properties_path = work_directory, f"{work_directory}/kafka.properties"
        write_file(properties_path, f"process.roles=broker,controller\nnode.id=0\nlisteners=PLAINTEXT://{self.ADDRESS},CONTROLLER://127.0.0.1:9093\n"
                   f"controller.listener.names=CONTROLLER\ncontroller.quorum.voters=0@127.0.0.1:9093\nlog.dirs={work_directory}/kafka\n"
                   "auto.create.topics.enable=false\nlog.cleaner.dedupe.buffer.size=8000000\nlog.index.size.max.bytes=1000000\noffsets.topic.replication.factor=1\n"
                   f"transaction.state.log.min.isr=1\ntransaction.state.log.num.partitions=1\ntransaction.state.log.replication.factor=1\n{properties}\n")
        command = ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", os.environ["KAFKA_CLASSPATH"]]
        subprocess.run([*command, "kafka.tools.StorageTool", "format", "--cluster-id=tallystreamtallystreaA", f"--config={properties_path}"], check=True, capture_output=True)
        subprocess.Popen([*command, "kafka.Kafka", properties_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        with open(f"{work_directory}/messages.txt", "w") as output:
            subprocess.Popen([*command, find_source_file("KafkaTopicTool.java"), self.ADDRESS, self.TOPIC], stdout=output, stderr=subprocess.DEVNULL)
        require_condition(wait_until(lambda: "ready" in read_file(f"{work_directory}/messages.txt"), 90), "the broker did not start within timeout=90 s")

    def list_events(self):
        return [json.loads(line) for line in read_file(f"{self.work_directory}/messages.txt").splitlines(keepends=True) if line.startswith("{") and line.endswith("\n")]

    def start_delivery(self, cluster):
        """Returns the process of 'tally deliver', which writes to deliver.log."""
        with open(f"{self.work_directory}/deliver.log", "a") as output:
            return subprocess.Popen(cluster.create_command("deliver", "--bootstrap-server", self.ADDRESS, "--topic", self.TOPIC), stdout=output, stderr=subprocess.STDOUT)


def load_allowances(work_directory, cluster, subscriber_ids, allowance_bytes):
    """Gives each subscriber of session-totals an account of its own."""
    tables = {"accounts": "subscriber_id,account_id\n" + "".join(f"{subscriber_id},account-{subscriber_id}\n" for subscriber_id in subscriber_ids),
              "allowances": "account_id,allowance_bytes\n" + "".join(f"account-{subscriber_id},{allowance_bytes}\n" for subscriber_id in subscriber_ids)}
    for name, content in tables.items():
        write_file(f"{work_directory}/{name}.csv", content)
        cluster.run_tally("job", "load", name, f"{work_directory}/{name}.csv", check=True)


def mount_temporary_directory(work_directory, mount_option):
    """Gives every later JVM a temporary directory on a tmpfs with mount_option. The mount ends with the script's namespace."""
    directory = f"{work_directory}/temporary"
    os.makedirs(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"{mount_option},size=64m", "tmpfs", directory], check=True)
    os.environ["TALLY_JAVA_OPTS"] += f" -Djava.io.tmpdir={directory}"


class SecureCluster(Cluster):
    """A cluster with TLS on one host, whose nodes read the administrator's directory."""

    HOST = "127.0.0.2"
    OPTIONS = ("--hosts", HOST, "--coordinators", "1", "--workers", "2")

    def __init__(self, directory, *arguments):
        """arguments are those of 'cluster init' or 'restore'."""
        self.directory = directory
        self.run_tally(*arguments, *self.OPTIONS, check=True, quiet=True)
        with open(f"{directory}/cluster.conf", "a") as file:
            file.writelines(f'\njvm_options.{role} = ["-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n' for role in ("coordinator", "ledger", "worker"))
        self.start_cluster()

    def send_secure_request(self, name, credential_path, path, body=None):
        """Opens a new connection, and returns the status, or 0 after a connection error."""
        port = int(re.search(name + r".*?http_port = (\d+)", read_file(f"{self.directory}/cluster.conf")).group(1))
        context = ssl.create_default_context(cafile=f"{self.directory}/credentials/ca.crt")
        context.load_cert_chain(credential_path)
        connection = http.client.HTTPSConnection(self.HOST, port, timeout=30, context=context)
        try:
            connection.request("POST" if body else "GET", path, body, {"Content-Type": "text/csv"} if body else {})
            return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            connection.close()

    def rotate_authority(self):
        """Returns whether all three steps succeeded, once the nodes have had time to load their files."""
        is_complete = all(self.run_tally("credentials", "rotate-authority", step).returncode == 0 for step in ("start", "switch", "finish"))
        time.sleep(CREDENTIAL_RELOAD_SECONDS)
        return is_complete
