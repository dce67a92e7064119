"""Small period-totals clusters, usage files, invoices and restores."""
import csv
import io
import json
import re
import shlex
import subprocess

import harness
from harness import Cluster, USAGE_HEADER, read_file, require_condition, wait_until, write_file

UNNUMBERED_HEADER = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n"
JANUARY_TIME = "2026-01-10T09:00:00Z"
JVM_OPTIONS = "".join(
    f'jvm_options.{role} = ["-Xms64m", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n' for role in ("coordinator", "ledger", "worker"))


def create_cluster(work_directory, has_archive=True, configuration="", partition_count=2, worker_count=2):
    """Returns a stopped period-totals cluster with one coordinator and one ledger node. Its archive is work_directory/archive."""
    archive_setting = f'archive = "{work_directory}/archive"\n' if has_archive else ""
    return Cluster(work_directory, coordinator_count=1, worker_count=worker_count, partition_count=partition_count,
                   configuration=f'job = "period-totals"\nbatch_interval = 200ms\n{archive_setting}{configuration}')


def start_cluster(work_directory, **options):
    cluster = create_cluster(work_directory, **options)
    cluster.start_cluster()
    return cluster


def write_unnumbered_file(path, amounts, event_time=JANUARY_TIME):
    """Writes one row without an id for each uplink_bytes value in amounts."""
    write_file(path, UNNUMBERED_HEADER + "".join(f"1,{event_time},{amount},0\n" for amount in amounts))
    return path


def format_usage(sequences, amount, event_time=JANUARY_TIME):
    """Returns CSV with the records 1/1/sequence of subscriber_id=1, each with uplink_bytes=amount."""
    return USAGE_HEADER + "".join(f"1,1,{sequence},1,{event_time},{amount},0\n" for sequence in sequences)


def flip_bit(path):
    with open(path, "r+b") as file:
        content = bytearray(file.read())
        content[len(content) // 2] ^= 1
        file.seek(0)
        file.write(content)


def parse_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def sum_uplink_bytes(rows):
    return sum(int(row["uplink_bytes"]) for row in rows)


def read_total(cluster, timeout=60):
    """Returns the sum of uplink_bytes over the ledger's rows."""
    answers = []
    require_condition(wait_until(lambda: answers.append(cluster.read_rows("/v1/totals")) or answers[-1] is not None, timeout), "no ledger node answered /v1/totals")
    return sum_uplink_bytes(answers[-1])


def read_archive_status(cluster):
    return json.loads(cluster.send_request("coordinator-0", "/v1/archive")[1] or "{}")


def find_position(result):
    """Returns the next invoice's position that a `ledger export` printed, or None."""
    match = re.search(r"Next invoice: --adjustments-after-batch (\S+)", result.stderr)
    return match and match[1]


def list_advised_commands(cluster, alarm_code):
    """Returns the arguments of each `tally` command that the alarm's text quotes, without the directory option."""
    for alarm in cluster.get_leader_status().get("alarm_details", []):
        if alarm["code"] == alarm_code:
            texts = re.findall(r"`tally ([^`]*)`", " ".join(str(value) for value in alarm.values()))
            return [shlex.split(re.sub(r" (-d|--directory) \S+", "", text)) for text in texts]
    return []


class RestoredCluster(Cluster):
    """The cluster that `tally restore` writes to work_directory/name."""

    def __init__(self, work_directory, name="restored"):
        self.directory, self.addresses = f"{work_directory}/{name}", {}
        self.last_batch = self.loss_number = None

    def restore_archive(self, archive_url, *options, check=True):
        """Runs `tally restore`. After a success, reads the nodes' addresses and limits their heaps."""
        result = self.run_tally("restore", "--archive", archive_url, "--coordinators", "1", "--workers", "2", *options, check=check)
        if result.returncode == 0:
            self.last_batch = int(re.search(r"through batch (\d+)", result.stdout)[1])
            self.loss_number = re.search(r"dismiss-loss (\d+)", result.stdout)[1]
            configuration = read_file(f"{self.directory}/cluster.conf")
            nodes = re.findall(r'name = "?([\w-]+)"?,.*?host = "([^"]+)".*?node_port = (\d+)', configuration)
            require_condition(nodes, "cluster.conf lists no node")
            self.addresses = {name: (host, int(port)) for name, host, port in nodes}
            write_file(f"{self.directory}/cluster.conf", configuration + "\n" + JVM_OPTIONS)
        return result


class JavaClient:
    """A process of ClientInterpreter.java."""

    def __init__(self, work_directory):
        jar_path, class_path = harness.compile_source(work_directory, "ClientInterpreter")
        self.process = subprocess.Popen(["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-XX:-UsePerfData", "-cp", f"{jar_path}:{class_path}",
                                         "com.example.ClientInterpreter"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def run_command(self, command_name, **parameters):
        """Returns "ok", the command's result, or the class and message of its exception."""
        print(command_name, *(f"{name}={value}" for name, value in parameters.items()), file=self.process.stdin, flush=True)
        result = self.process.stdout.readline().strip()
        require_condition(result, f"the driver exited during command_name={command_name}")
        harness.log_step(f"{command_name}: {result[:400]}")
        return result

    def require_success(self, command_name, **parameters):
        result = self.run_command(command_name, **parameters)
        require_condition(result == "ok", f"command_name={command_name} failed: {result}")

    def connect_client(self, cluster, **parameters):
        receivers = [f"{host}:{port + 2}" for host, port in map(cluster.addresses.get, cluster.get_names("worker"))]
        self.require_success("connect", receivers=",".join(receivers), **parameters)
