"""Drivers for the Java client and the site protocol, and helpers for files without ids."""
import os
import socket
import struct
import subprocess
import sys

import harness
from harness import Cluster, START_MILLIS, log_step, require_condition, wait_until, write_file

sys.path.insert(0, "examples/python")
import tally_client  # noqa: E402

UNNUMBERED_HEADER = "subscriber_id,event_time,uplink_bytes,downlink_bytes\n"


def start_small_cluster(work_directory, worker_count=2, configuration=""):
    cluster = Cluster(work_directory, worker_count=worker_count, coordinator_count=1, partition_count=2, configuration=configuration)
    cluster.start_cluster()
    return cluster


def list_site_addresses(cluster, *names):
    return [f"{host}:{port + 2}" for host, port in map(cluster.addresses.get, names or cluster.get_names("worker"))]


def format_unnumbered_rows(first_index, end_index):
    """Returns distinct CSV rows without ids. Each has 5,400,000 downlink bytes."""
    return "".join(f"{1000 + index % 20},{START_MILLIS - index},{index + 1},5400000\n" for index in range(first_index, end_index))


def send_text(cluster, content, *options, quiet=False):
    path = f"{os.path.dirname(cluster.directory)}/usage.csv"
    write_file(path, content)
    return cluster.run_tally("send", path, *options, quiet=quiet)


def read_settled_totals(cluster, received_count, timeout=60):
    """Returns the audit totals once received_count records have an outcome."""
    totals = {}

    def is_settled():
        totals.update(cluster.read_audit_totals())
        return sum(totals.get(name, 0) for name in ("billed", "filtered", "duplicate", "rejected")) >= received_count and not totals.get("pending")
    require_condition(wait_until(is_settled, timeout), f"received_count={received_count} has no outcome within timeout={timeout} s: {totals}")
    return totals


def read_current_totals(cluster):
    """Returns the audit totals of a batch that includes all earlier input, without the marker record that proves it."""
    cluster.marker_count = getattr(cluster, "marker_count", 0) + 1
    path = f"{os.path.dirname(cluster.directory)}/marker.csv"
    write_file(path, harness.format_records([(999, 1, cluster.marker_count, 999, START_MILLIS, 0, 0)]))
    result = cluster.run_tally("send", path, "--publication-timeout=90s", "--json", check=True, quiet=True)
    require_condition('"published":true' in result.stdout.replace(" ", ""), f"the marker record is not published: {result.stdout}")
    totals = read_settled_totals(cluster, cluster.marker_count)
    return totals | {"billed": totals["billed"] - cluster.marker_count}


class JavaClient:
    """A process of ClientInterpreter.java."""

    def __init__(self, work_directory):
        jar_path, class_path = harness.compile_source(work_directory, "ClientInterpreter")
        self.process = subprocess.Popen(["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-XX:-UsePerfData", "-cp", f"{jar_path}:{class_path}",
                                         "com.example.ClientInterpreter"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def run_command(self, command_name, quiet=False, **parameters):
        """Returns "ok", the command's result, or the class and message of its exception."""
        print(command_name, *(f"{name}={value}" for name, value in parameters.items()), file=self.process.stdin, flush=True)
        result = self.process.stdout.readline().strip()
        require_condition(result, f"the driver exited during command_name={command_name}")
        if not quiet:
            log_step(f"{command_name}: {result[:400]}")
        return result

    def require_success(self, command_name, **parameters):
        result = self.run_command(command_name, quiet=True, **parameters)
        require_condition(result in ("ok", "started"), f"command_name={command_name} failed: {result}")

    def connect_client(self, receivers, **parameters):
        self.require_success("connect", receivers=",".join(receivers), **parameters)


class SiteConnection:
    """A connection of site protocol version 4 with one request in flight."""

    def __init__(self, address, timeout=60):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.reader = self.socket.makefile("rb")
        self.send_request(struct.pack("<B4sI", tally_client.HELLO, b"TLLY", 4))

    def send_request(self, content):
        """Returns the type and the fields of the answer."""
        self.socket.sendall(struct.pack("<I", len(content) + 4) + content + tally_client.compute_crc32c(content))
        while True:
            answer = self.reader.read(tally_client.read_values(self.reader, "I")[0])
            if answer[0] not in (tally_client.WORKER_LIST, tally_client.BUSY):
                return answer[0], answer[1:-4]

    def send_columns(self, site_id, stream_id, first_sequence, columns):
        """Resends a frame of integer columns until it is acknowledged."""
        content = struct.pack("<BQQQQI", tally_client.DATA_FRAME, 1, site_id, stream_id, first_sequence, len(columns[0]))
        content += b"".join(struct.pack(f"<BB{len(column)}q", 64, 0, *column) for column in columns)

        def is_acknowledged():
            answer_type, fields = self.send_request(content)
            require_condition(answer_type != tally_client.REFUSAL, f"the frame was refused: {fields}")
            return answer_type == tally_client.ACKNOWLEDGEMENT
        require_condition(wait_until(is_acknowledged, 60), "the frame was not acknowledged")
