"""Cluster control, load and verification for the scripts in regressions/ and known-bugs/. The working directory must be the product's root.

A script runs as PID 1 of private PID and network namespaces, so its exit ends every node.
Environment: TMPDIR, and KEEP_LOGS (a directory that receives the node logs)."""
import collections
import glob
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

USAGE_HEADER = "site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes\n"
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
START_MILLIS = int(time.time() * 1000)
SCRIPT_DIRECTORIES = ("regressions", "known-bugs")


def run_isolated(run_case):
    """Calls run_case(work_directory) in new namespaces. Exits with 0 if it returns True, 1 if False, and 2 if it raises."""
    if work_directory := os.environ.get("KNOWN_WORK_DIRECTORY"):
        try:
            sys.stdout.reconfigure(line_buffering=True)
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            os.environ.setdefault("TALLY_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData")
            os._exit(0 if run_case(work_directory) else 1)
        except Exception:
            sys.excepthook(*sys.exc_info())
            os._exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    work_directory = tempfile.mkdtemp(prefix="tally-known-")
    process = subprocess.Popen(["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv],
                               env=os.environ | {"KNOWN_WORK_DIRECTORY": work_directory})
    try:
        sys.exit(process.wait())
    finally:
        process.kill()
        time.sleep(1)
        for log_directory in glob.glob(f"{work_directory}/*/logs") if os.environ.get("KEEP_LOGS") else []:
            shutil.copytree(log_directory, f"{os.environ['KEEP_LOGS']}/{log_directory.split('/')[-2]}", dirs_exist_ok=True)
        shutil.rmtree(work_directory, ignore_errors=True)


def log_step(*values):
    print(f"[{time.monotonic() - START_TIME:5.1f} s]", *values)


def wait_until(predicate, timeout, interval=0.3):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def require_condition(condition, description):
    if not condition:
        raise RuntimeError(f"harness failure: {description}")


def write_file(path, content):
    with open(path, "w") as file:
        file.write(content)


def read_file(path):
    with open(path) as file:
        return file.read()


def compile_source(work_directory, class_name):
    """Compiles class_name.java, which is in one of SCRIPT_DIRECTORIES, and returns (the JAR's path, the product's class path)."""
    source_paths = [path for directory in SCRIPT_DIRECTORIES for path in glob.glob(f"{directory}/{class_name}.java")]
    require_condition(len(source_paths) == 1, f"class_name={class_name} must have one source file, but has {source_paths}")
    class_path = subprocess.run(["bin/build"], capture_output=True, text=True, check=True).stdout.strip() + "/*"
    class_directory, jar_path = f"{work_directory}/{class_name}-classes", f"{work_directory}/{class_name}.jar"
    subprocess.run(["javac", "-J-XX:-UsePerfData", "--release", "17", "-proc:none", "-cp", class_path, "-d", class_directory, *source_paths], check=True)
    subprocess.run(["jar", "-J-XX:-UsePerfData", "cf", jar_path, "-C", class_directory, "."], check=True)
    return jar_path, class_path


def preload_read_faults(work_directory):
    """Compiles device_read_faults.c, and loads it into every process that starts later."""
    library_path = f"{work_directory}/device_read_faults.so"
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library_path, f"{os.path.dirname(os.path.abspath(__file__))}/device_read_faults.c", "-ldl"], check=True)
    os.environ["LD_PRELOAD"] = library_path


def format_job_configuration(work_directory, class_name, **job_options):
    return f'job = "com.example.{class_name}"\njob_classpath = ["{compile_source(work_directory, class_name)[0]}"]\njob_options = {json.dumps(job_options)}\n'


def create_records(first_sequence, end_sequence, site_id=1):
    """Returns usage records whose values depend only on the id and the script's start time."""
    return [(site_id, 1, sequence, 1000 + sequence % 20, START_MILLIS, 10, 100) for sequence in range(first_sequence, end_sequence)]


def report_late_records(cluster, record_count, late_count):
    """Checks that IntervalUsageJob has rejected late_count records as late, and counted all others."""
    expected = (record_count - late_count, {"late": late_count} if late_count else {})
    actual = (sum(row["record_count"] for row in cluster.read_rows("/v1/totals")), cluster.count_reject_reasons())
    return report_result(expected, actual, actual == expected)


def report_result(expected, actual, is_correct):
    print(f"expected: {expected}\ngot: {actual}")
    return is_correct


class Cluster:
    """Every node has its own loopback address 127.0.role.index, and so its own failure domain."""

    def __init__(self, work_directory, worker_count=3, ledger_count=1, coordinator_count=3, partition_count=6, configuration=""):
        self.directory = f"{work_directory}/cluster"
        self.partition_count, self.configuration, self.addresses = partition_count, configuration, {}
        os.makedirs(self.directory, exist_ok=True)
        for role, count in (("coordinator", coordinator_count), ("ledger", ledger_count), ("worker", worker_count)):
            for index in range(count):
                self.assign_address(f"{role}-{index}")
        self.write_configuration()

    def assign_address(self, name):
        role, index = name.split("-")
        self.addresses[name] = (f"127.0.{('coordinator', 'ledger', 'worker').index(role) + 1}.{int(index) + 1}", 7400)

    def write_configuration(self):
        entries = "".join(
            f'  {{ name = {name}, role = {name.split("-")[0]}, host = "{host}", node_port = {port}, http_port = {port + 1}'
            f'{f", site_port = {port + 2}" if name.startswith("worker") else ""} }}\n' for name, (host, port) in self.addresses.items())
        options = "".join(f'jvm_options.{role} = ["-Xms64m", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n' for role in ("coordinator", "ledger", "worker"))
        write_file(f"{self.directory}/cluster.conf", f'cluster_id = "known"\npartitions = {self.partition_count}\n{options}{self.configuration}\nnodes = [\n{entries}]\n')

    def get_names(self, role=""):
        return [name for name in self.addresses if name.startswith(role)]

    def create_command(self, *arguments):
        return ["bin/tally", *arguments, "--directory", self.directory]

    def run_tally(self, *arguments, timeout=120, check=False, quiet=False):
        try:
            result = subprocess.run(self.create_command(*arguments), capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired as expired:
            result = subprocess.CompletedProcess(arguments, 124, (expired.stdout or b"").decode(), (expired.stderr or b"").decode() + f" (timeout={timeout} s)")
        if not quiet:
            output = (result.stderr if arguments[:2] == ("cluster", "start") else result.stdout + result.stderr).strip()
            log_step(f"tally {' '.join(arguments)}: exit_code={result.returncode} {output[-900:]}".replace(os.path.dirname(self.directory) + "/", ""))
        require_condition(not check or result.returncode == 0, f"tally {' '.join(arguments)} failed: {result.stderr}")
        return result

    def start_cluster(self, check=True, timeout=120):
        return self.run_tally("cluster", "start", check=check, timeout=timeout)

    def stop_cluster(self):
        self.run_tally("cluster", "stop", check=True)

    def start_nodes(self, *names):
        for name in names:
            self.run_tally("cluster", "start", "--node", name, check=True, quiet=True)

    def signal_nodes(self, signal_number, *names):
        process_ids = [int(read_file(f"{self.directory}/run/{name}.pid")) for name in names]
        for process_id in process_ids:
            try:
                os.kill(process_id, signal_number)
            except ProcessLookupError:
                pass
        return process_ids

    def kill_nodes(self, *names):
        for process_id in self.signal_nodes(signal.SIGKILL, *names):
            try:
                os.waitpid(process_id, 0)
            except ChildProcessError:
                pass

    def copy_data(self, backup_directory, *names):
        os.makedirs(backup_directory, exist_ok=True)
        for name in names or self.addresses:
            subprocess.run(["cp", "-a", f"{self.directory}/data/{name}", backup_directory], check=True)

    def delete_data(self, *names):
        for name in names:
            shutil.rmtree(f"{self.directory}/data/{name}", ignore_errors=True)

    def restore_data(self, backup_directory, *names):
        os.makedirs(f"{self.directory}/data", exist_ok=True)
        for name in names or self.addresses:
            self.delete_data(name)
            subprocess.run(["cp", "-a", f"{backup_directory}/{name}", f"{self.directory}/data/"], check=True)

    def back_up_coordinator(self, *other_names):
        self.stop_cluster()
        self.copy_data(f"{self.directory}-backup", "coordinator-0", *other_names)
        self.start_cluster()

    def restore_coordinator_and_resolve_fork(self):
        self.stop_cluster()
        self.restore_data(f"{self.directory}-backup", *os.listdir(f"{self.directory}-backup"))
        self.start_cluster(check=False)
        self.run_tally("cluster", "resolve-fork", "--yes", check=True)

    def send_request(self, name, path, body=None, timeout=5):
        """Returns (status, body). The status is 0 after a timeout or a connection error."""
        host, port = self.addresses[name]
        connection = http.client.HTTPConnection(host, port + 1, timeout=timeout)
        try:
            connection.request("POST" if body else "GET", path, body and body.encode(), {"Content-Type": "text/csv", "Host": "127.0.0.1"} if body else {"Host": "127.0.0.1"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def post_records(self, body, timeout=60, names=None):
        """Resends body until a worker acknowledges it."""
        def is_acknowledged():
            status, answer = self.send_request(random.choice(names or self.get_names("worker")), "/v1/records", body)
            require_condition(status != 400, f"the request was refused: {answer}")
            return status == 200
        require_condition(wait_until(is_acknowledged, timeout), f"no acknowledgement within timeout={timeout} s")

    def read_rows(self, path):
        """Returns the rows from the first ledger node that answers with status 200, or None."""
        for name in self.get_names("ledger"):
            status, body = self.send_request(name, path, timeout=15)
            if status == 200:
                return [json.loads(line) for line in body.splitlines()]
        return None

    def read_audit_totals(self):
        return (self.read_rows("/v1/audit/totals") or [{}])[0]

    def count_reject_reasons(self):
        return dict(collections.Counter(row["reason"] for row in self.read_rows("/v1/rejects") or []))

    def read_metric(self, name, metric_name):
        lines = self.send_request(name, "/metrics")[1].splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"tallystream_{metric_name}"))

    def require_outcomes(self, record_count, timeout=60):
        require_condition(self.wait_for_outcomes(record_count, timeout), f"record_count={record_count} is not visible within timeout={timeout} s")

    def wait_for_outcomes(self, record_count, timeout=60):
        """Waits until record_count records are billed or rejected."""
        return wait_until(lambda: sum(self.read_audit_totals().get(field, 0) for field in ("billed", "rejected")) >= record_count, timeout)

    def get_leader_status(self):
        answers = [self.send_request(name, "/v1/status", timeout=1) for name in self.get_names("coordinator")]
        reports = [json.loads(body) for status, body in answers if status == 200]
        statuses = [report["leader_status"] | {"name": report["name"]} for report in reports if report.get("leader_status")]
        return max(statuses, key=lambda status: status["epoch"], default={})

    def wait_for_replication(self, timeout=90):
        return wait_until(lambda: self.get_leader_status().get("fully_replicated"), timeout)

    def list_alarm_codes(self):
        return sorted({alarm["code"] for alarm in self.get_leader_status().get("alarm_details", [])})


def format_records(records):
    return USAGE_HEADER + "".join(",".join(map(str, record)) + "\n" for record in records)
