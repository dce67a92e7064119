"""Kafka brokers, PostgreSQL servers and connector processes.

Environment: KAFKA_CLASSPATH (default: resolved with Maven), and POSTGRESQL_BIN (the directory of initdb; default: Debian's latest)."""
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, START_MILLIS, compile_jar, log_step, require_condition, wait_until, write_file

GROUP = "billing"


def run_parallel(*functions):
    with ThreadPoolExecutor(len(functions)) as executor:
        return list(executor.map(lambda function: function(), functions))


def format_message(sequence, site_id=1, stream_id=1, **overrides):
    """Returns one usage record as JSON. A field whose value is None is omitted."""
    record = {"site_id": site_id, "stream_id": stream_id, "sequence": sequence, "subscriber_id": str(1000 + (sequence or 0) % 20), "event_time": START_MILLIS,
              "uplink_bytes": 10, "downlink_bytes": 100} | overrides
    return json.dumps({name: value for name, value in record.items() if value is not None})


def format_anonymous_message(index):
    """Returns a record without an id, whose uplink_bytes is index."""
    return format_message(None, site_id=None, stream_id=None, uplink_bytes=index)


def count_billed_records(cluster):
    return cluster.read_audit_totals().get("billed", 0)


def create_restore_target(work_directory, name="restored"):
    """Returns (the cluster that a restore creates, the options of that restore)."""
    restored = Cluster(f"{work_directory}/{name}", worker_count=2, coordinator_count=1)
    shutil.rmtree(restored.directory)
    restored.addresses = {name: ("127.0.0.1", port) for name, port in zip(restored.get_names(), (8000, 8002, 8004, 8007))}
    return restored, ("--coordinators", "1", "--workers", "2", "--base-port", "8000")


def limit_heaps(cluster):
    with open(f"{cluster.directory}/cluster.conf", "a") as file:
        file.writelines(f'jvm_options.{role} = ["-Xms64m", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]\n' for role in ("coordinator", "ledger", "worker"))


def block_traffic(name, *matches):
    """Drops the packets that fit any of the nft expressions in matches, until restore_traffic(name)."""
    rules = "".join(f"{match} drop\n" for match in matches)
    subprocess.run(["nft", "-f", "-"], input=f"table ip {name} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n", text=True, check=True)


def restore_traffic(name):
    subprocess.run(["nft", "delete", "table", "ip", name], check=True)


class KafkaCluster:
    """The brokers 1 to broker_count, on the ports 9091 and up. A single broker is also the controller; otherwise that is node 0."""

    def __init__(self, work_directory, broker_count=1, properties="", name="kafka", first_port=9090, class_path=None):
        self.work_directory, self.directory, self.processes = work_directory, f"{work_directory}/{name}", {}
        self.class_path, self.cluster_id = class_path or os.environ["KAFKA_CLASSPATH"], name.ljust(21, "0") + "A"
        self.broker_ids = list(range(1, broker_count + 1))
        self.node_ids = self.broker_ids if broker_count == 1 else [0, *self.broker_ids]
        self.bootstrap_servers = ",".join(f"127.0.0.1:{first_port + broker_id}" for broker_id in self.broker_ids)
        os.makedirs(f"{self.directory}/logs")
        for node_id in self.node_ids:
            listeners = {"broker": f"PLAINTEXT://127.0.0.1:{first_port + node_id}"} if node_id else {}
            listeners |= {"controller": f"CONTROLLER://127.0.0.1:{first_port}"} if node_id == self.node_ids[0] else {}
            write_file(f"{self.directory}/{node_id}.properties", "\n".join([
                f"process.roles={','.join(listeners)}", f"node.id={node_id}", f"listeners={','.join(listeners.values())}", "controller.listener.names=CONTROLLER",
                "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT", f"controller.quorum.voters={self.node_ids[0]}@127.0.0.1:{first_port}",
                f"log.dirs={self.get_data_directory(node_id)}", "broker.heartbeat.interval.ms=500", "broker.session.timeout.ms=5000", "group.initial.rebalance.delay.ms=0",
                "log.cleaner.dedupe.buffer.size=8000000", "log.index.size.max.bytes=1000000", "offsets.topic.num.partitions=1", f"offsets.topic.replication.factor={broker_count}",
                "transaction.state.log.min.isr=1", "transaction.state.log.num.partitions=1", f"transaction.state.log.replication.factor={broker_count}", properties]))

    def get_data_directory(self, node_id):
        return f"{self.directory}/data-{node_id}"

    def create_command(self, class_path, *arguments):
        return ["java", "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-XX:-UsePerfData", "-cp", class_path, *arguments]

    def create_node(self, node_id):
        subprocess.run(self.create_command(self.class_path, "kafka.tools.StorageTool", "format", f"--cluster-id={self.cluster_id}", f"--config={self.directory}/{node_id}.properties"),
                       check=True, capture_output=True)
        self.start_node(node_id)

    def start_node(self, node_id):
        self.processes[node_id] = subprocess.Popen(self.create_command(self.class_path, "kafka.Kafka", f"{self.directory}/{node_id}.properties"),
                                                   stdout=open(f"{self.directory}/logs/{node_id}.log", "a"), stderr=subprocess.STDOUT)

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        self.processes[node_id].send_signal(signal_number)
        self.processes[node_id].wait()

    def start_driver(self):
        class_path = f"{os.environ['KAFKA_CLASSPATH']}:{compile_jar(self.directory, 'KafkaAdminDriver', os.environ['KAFKA_CLASSPATH'])}"
        self.driver = subprocess.Popen(self.create_command(class_path, "com.example.KafkaAdminDriver", self.bootstrap_servers), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                       stderr=subprocess.DEVNULL, text=True)

    def start_cluster(self):
        run_parallel(self.start_driver, *[lambda node_id=node_id: self.create_node(node_id) for node_id in self.node_ids])
        self.wait_for_answer(str(len(self.broker_ids)), "count_brokers")

    def wait_for_answer(self, expected, *arguments):
        require_condition(wait_until(lambda: self.try_command(*arguments) == (True, expected), 120), f"command={arguments} did not answer with {expected}")

    def try_command(self, *arguments):
        """Returns (whether KafkaAdminDriver.java executed the command, its output)."""
        self.driver.stdin.write("\t".join(map(str, arguments)) + "\n")
        self.driver.stdin.flush()
        status, _, output = self.driver.stdout.readline().rstrip("\n").partition(" ")
        return status == "ok", output

    def run_command(self, *arguments):
        is_successful, output = self.try_command(*arguments)
        require_condition(is_successful, f"command={arguments[:4]} failed: {output}")
        return output

    def create_topic(self, topic, partition_count=1, *settings):
        self.run_command("create_topic", topic, partition_count, len(self.broker_ids), *settings)
        for partition in range(partition_count):
            self.wait_for_answer("0", "get_end_offset", topic, partition)

    def produce_messages(self, topic, values, partition=0, mode="plain"):
        """Returns the last offset."""
        return int(self.run_command("produce", topic, partition, mode, *[(value if isinstance(value, bytes) else value.encode()).hex() for value in values]))

    def get_committed_offset(self, topic, partition=0, group=GROUP):
        return int(self.run_command("get_commit", topic, partition, group).split()[0])

    def read_keys(self, topic):
        return self.run_command("read_keys", topic).split()


class Connector:
    """One process of `tally kafka` or `tally deliver`."""

    def __init__(self, cluster, *arguments):
        os.makedirs(f"{cluster.directory}/logs", exist_ok=True)
        descriptor, self.log_path = tempfile.mkstemp(".log", f"{arguments[0]}-", f"{cluster.directory}/logs")
        self.process = subprocess.Popen(cluster.create_command(*arguments), stdout=descriptor, stderr=subprocess.STDOUT,
                                        env=os.environ | {"TALLY_JAVA_OPTS": f"{os.environ['TALLY_JAVA_OPTS']} -Xmx400m"})
        os.close(descriptor)

    def read_log(self):
        with open(self.log_path, errors="replace") as file:
            return file.read()

    def list_log_lines(self, pattern):
        return [line for line in self.read_log().splitlines() if re.search(pattern, line)]

    def print_log(self, line_count=6):
        log_step(f"exit_code={self.process.poll()}", *(f"\n  {line[:400]}" for line in self.read_log().splitlines()[-line_count:]))

    def wait_for_exit(self, timeout):
        """Returns the exit code, or None after the timeout."""
        wait_until(lambda: self.process.poll() is not None, timeout)
        return self.process.poll()

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()


def start_source(cluster, kafka, *options, topic="usage", group=GROUP):
    return Connector(cluster, "kafka", "--bootstrap-server", kafka.bootstrap_servers, "--topic", topic, "--group", group, "--consumers", "1", *options)


def run_source(cluster, kafka, *options, timeout=90, **keyword_options):
    """Runs a source with --until-caught-up, and returns it after its exit."""
    source = start_source(cluster, kafka, "--until-caught-up", *options, **keyword_options)
    exit_code = source.wait_for_exit(timeout)
    source.print_log(3)
    require_condition(exit_code is not None, f"the source did not catch up within timeout={timeout} s")
    return source


def start_delivery(cluster, kafka, *options):
    return Connector(cluster, "deliver", "--bootstrap-server", kafka.bootstrap_servers, "--topic", "alerts", *options)


class PostgresServer:
    """A server with the database billing. It listens on 127.0.0.1 for the ledger, and on a Unix socket for the script's own queries."""

    def __init__(self, work_directory, name="db1", port=5432, environment=None):
        self.bin_directory = os.environ.get("POSTGRESQL_BIN") or sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
        self.directory, self.port, self.environment = f"{work_directory}/{name}/data", port, environment or {}
        self.log_path, self.socket_directory = f"{work_directory}/{name}/logs/server.log", f"@{name}"
        self.user_options = {} if os.getuid() else {"user": "nobody"}
        os.makedirs(os.path.dirname(self.log_path))
        os.chmod(work_directory, 0o755)
        self.create_data_directory()

    def create_data_directory(self):
        shutil.rmtree(self.directory, ignore_errors=True)
        os.makedirs(self.directory, 0o700)
        if self.user_options:
            shutil.chown(self.directory, "nobody")

    def run_program(self, name, *arguments, check=True):
        result = subprocess.run([f"{self.bin_directory}/{name}", *arguments], capture_output=True, text=True, cwd="/", **self.user_options)
        require_condition(not check or result.returncode == 0, f"{name} failed with exit_code={result.returncode}: {result.stderr}")
        return result

    def get_connection_options(self):
        return ["-h", self.socket_directory, "-p", str(self.port), "-U", "postgres"]

    def create_primary(self):
        self.run_program("initdb", "-D", self.directory, "-U", "postgres", "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C", "--data-checksums")
        self.start_server()
        self.run_query("CREATE DATABASE billing", "postgres")
        return self

    def create_standby(self, primary):
        self.run_program("pg_basebackup", *primary.get_connection_options(), "-D", self.directory, "-R", "-c", "fast", "--no-sync")
        self.start_server()
        return self

    def start_server(self):
        self.process = subprocess.Popen([f"{self.bin_directory}/postgres", "-D", self.directory, "-p", str(self.port), "-h", "127.0.0.1", "-k", self.socket_directory,
                                         "-c", "shared_buffers=64MB", "-c", "max_wal_size=256MB", "-c", "dynamic_shared_memory_type=mmap"],
                                        stdout=open(self.log_path, "a"), stderr=subprocess.STDOUT, cwd="/", env=os.environ | self.environment, **self.user_options)
        require_condition(wait_until(lambda: self.try_query("SELECT 1", "postgres")[0], 60), f"PostgreSQL did not start on port={self.port}")

    def stop_server(self, signal_number=signal.SIGINT):
        self.process.send_signal(signal_number)
        self.process.wait()

    def create_client_command(self, database="billing"):
        return [f"{self.bin_directory}/psql", "-XAtq", "-v", "VERBOSITY=verbose", "-v", "ON_ERROR_STOP=1", *self.get_connection_options(), "-d", database]

    def try_query(self, sql, database="billing", timeout=30):
        """Returns (True, the output) or (False, the error with its SQLSTATE)."""
        try:
            result = subprocess.run(self.create_client_command(database), input=sql, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return False, f"timeout={timeout} s"
        return (True, result.stdout.strip()) if result.returncode == 0 else (False, result.stderr.strip().split("\n")[0])

    def run_query(self, sql, database="billing"):
        is_successful, output = self.try_query(sql, database)
        require_condition(is_successful, f"sql={sql!r} failed: {output}")
        return output

    def count_records(self, database="billing"):
        """Returns the sum of record_count in tally.totals, or None if the query fails."""
        is_successful, output = self.try_query("SELECT coalesce(sum(record_count), 0) FROM tally.totals", database)
        return int(output) if is_successful else None


def format_ledger_url(*servers, database="billing"):
    return f"jdbc:postgresql://{','.join(f'127.0.0.1:{server.port}' for server in servers)}/{database}?user=postgres"


def format_ledger_line(*servers):
    return f'ledger.url = "{format_ledger_url(*servers)}"\n'


def find_leader(cluster):
    names = []
    require_condition(wait_until(lambda: names.append(cluster.get_leader_status().get("name")) or names[-1], 60), "the cluster has no leader")
    return names[-1]


def move_follower(cluster):
    """Moves one coordinator that does not lead to another port with `cluster move-coordinator`, and returns its name."""
    require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
    leader = find_leader(cluster)
    name = next(other for other in cluster.get_names("coordinator") if other != leader)
    cluster.run_tally("cluster", "move-coordinator", name, "--node-port", "7500", "--http-port", "7501", check=True)
    cluster.addresses[name] = (cluster.addresses[name][0], 7500)
    return name


def restart_leaders_until(cluster, predicate):
    """Restarts the leading coordinator until predicate(the leader's name) is true."""
    for _ in range(12):
        require_condition(cluster.wait_for_replication(), "the cluster is not fully replicated")
        leader = find_leader(cluster)
        log_step(f"leader={leader}")
        if predicate(leader):
            return leader
        cluster.kill_nodes(leader)
        find_leader(cluster)
        cluster.start_nodes(leader)
    raise RuntimeError("harness failure: 12 elections did not give the expected leader")
