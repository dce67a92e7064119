"""Runs thousands of sites against a TLS cluster while failure domains fail, and then restores it."""

import argparse
import gc
import itertools
import json
import logging
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from binary_feed import ANSWER_TIMEOUT_S, BinaryFeed
from cluster import TALLY_PATH, CheckAborted, Cluster, client_credentials, is_process_running, run_tally, wait_until
from fault_check import REUSED_ID_COUNT, RecordedRun
from history import MAX_INT64, encode_csv
from mutations import find_undetected_output_mutations
from reader import EventReader

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
JVM_OPTIONS = ["-Xms64m", "-Xmx600m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"]
DISPUTED_SUBSCRIBER_ID = "777000001"
REVERSED_RECORD_COUNT = 10
FAULT_FREE_DURATION_S = 50
MOVE_COUNTERS = ("partition_moves_total", "attempts_evacuated_total")


def require_tally(*arguments) -> str:
    result = run_tally(*arguments)
    if result.returncode != 0:
        raise CheckAborted(f"{arguments} exited with {result.returncode}: {result.stderr[-900:]}")
    return result.stdout


def compile_event_job(directory: Path) -> Path:
    build_directory = subprocess.check_output([TALLY_PATH.with_name("build")], text=True).strip()
    class_directory, jar_path = directory / "classes", directory / "job.jar"
    source_path = Path(__file__).with_name("EventTotalsJob.java")
    javac_options = ["-proc:none", "-cp", f"{build_directory}/*", "-d", class_directory]
    subprocess.run(["javac", *javac_options, source_path], check=True)
    subprocess.run(["jar", "cf", jar_path, "-C", class_directory, "."], check=True)
    return jar_path


def append_jvm_options(directory: Path) -> None:
    with (directory / "cluster.conf").open("a") as file:
        for role in ("coordinator", "ledger", "worker"):
            file.write(f"jvm_options.{role} = {json.dumps(JVM_OPTIONS)}\n")


@contextmanager
def drop_packets(*conditions: str) -> Iterator[None]:
    rules = "".join(f"{condition} drop\n" for condition in conditions)
    chain = f"chain input {{\ntype filter hook input priority 0\n{rules}}}"
    table = f"table ip promise_check {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "promise_check"], check=True)


class DomainScenario:
    def __init__(self, cluster: Cluster, options: argparse.Namespace, layout_options: list):
        self.cluster = cluster
        self.options = options
        self.layout_options = layout_options
        self.random = random.Random(options.seed)
        self.run = RecordedRun(cluster, options)
        self.history = self.run.history
        self.feed = BinaryFeed(cluster, options.binary_sites, options.seed)
        self.executor = ThreadPoolExecutor(8)
        self.worker_indexes = itertools.count(options.workers)
        self.reversal_paths: list[Path] = []
        self.move_counts: Counter[str] = Counter()

    def run_command(self, *arguments) -> str:
        return require_tally(*arguments, "--directory", self.cluster.directory)

    def repeat_command(self, *arguments) -> str:
        """Repeats an idempotent command until it succeeds."""

        def run_once() -> subprocess.CompletedProcess | None:
            result = run_tally(*arguments, "--directory", self.cluster.directory)
            if result.returncode == 0:
                return result
            logging.info("%s: exit_code=%d %s", arguments, result.returncode, result.stderr[-300:])
            return None

        return wait_until(f"the success of {arguments}", run_once).stdout

    def list_host_nodes(self, host: str) -> list[str]:
        return [name for name, node in self.cluster.nodes.items() if host in node["http_url"]]

    def find_leader_host(self) -> str:
        leader = self.cluster.find_leader()
        return next(host for host in HOSTS if leader in self.list_host_nodes(host))

    def sum_move_counter(self, name: str) -> float:
        return self.cluster.sum_counter("coordinator", name)

    def wait_for_increase(self, name: str, previous_value: float) -> None:
        """Counts the increase, if one occurs within 20 s. A new leader may restart the counter."""
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            if (increase := self.sum_move_counter(name) - previous_value) > 0:
                self.move_counts[name] += int(increase)
                return
            time.sleep(0.05)
        logging.info("%s did not increase", name)

    def kill_domain(self, deletes_disks: bool = False) -> None:
        names = self.list_host_nodes(self.find_leader_host())
        self.cluster.signal_nodes(names, signal.SIGKILL)
        if deletes_disks:
            self.history.last_lost_batch = MAX_INT64
            for name in names:
                shutil.rmtree(self.cluster.get_data_directory(name))
        self.run.wait_for_new_batch()
        time.sleep(4)
        self.run.wait_for_new_batch()
        self.cluster.start_nodes()
        if deletes_disks:
            self.cluster.wait_for_replication()
            self.limit_lost_batches()

    def limit_lost_batches(self) -> None:
        status = self.cluster.read_ledger("/v1/status").parse_object()
        self.history.last_lost_batch = status["visible_batch"]

    def pause_domain(self) -> None:
        names = self.list_host_nodes(self.find_leader_host())
        self.cluster.signal_nodes(names, signal.SIGSTOP)
        time.sleep(8)
        self.cluster.signal_nodes(names, signal.SIGCONT)

    def isolate_domain(self) -> None:
        """Drops the node traffic only, so that clients still reach both sides."""
        host = self.find_leader_host()
        ports = ", ".join(str(self.get_node_port(name)) for name in self.cluster.nodes)
        conditions = [
            f"ip saddr {source} ip daddr {destination} tcp {field} {{ {ports} }}"
            for source, destination in ((host, f"!= {host}"), (f"!= {host}", host))
            for field in ("sport", "dport")
        ]
        with drop_packets(*conditions):
            time.sleep(10)

    def get_node_port(self, name: str) -> int:
        return int(self.cluster.nodes[name]["http_url"].rpartition(":")[2]) - 1

    def slow_worker(self, name: str, duration_s: float) -> None:
        """Pauses the worker for four fifths of the time."""
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self.cluster.signal_nodes([name], signal.SIGSTOP)
            time.sleep(0.24)
            self.cluster.signal_nodes([name], signal.SIGCONT)
            time.sleep(0.06)

    def interrupt_evacuation(self, kills_source: bool) -> None:
        """Degrades a worker's link, and kills it or another as soon as an evacuation starts."""
        source, other = self.random.sample(self.cluster.list_names("worker"), 2)
        previous_value = self.sum_move_counter("attempts_evacuated_total")
        with drop_packets(f"tcp dport {self.get_node_port(source)} meta length > 700"):
            self.wait_for_increase("attempts_evacuated_total", previous_value)
            self.cluster.signal_nodes([source if kills_source else other], signal.SIGKILL)
            time.sleep(3)
        self.cluster.start_nodes()

    def interrupt_moves(self, kills_source: bool) -> None:
        """Drains a slow worker, kills it or another once a move starts, and adds a new worker."""
        source, other = self.random.sample(self.cluster.list_names("worker"), 2)
        source_pid = self.cluster.nodes[source]["pid"]
        path = self.cluster.directory / "cluster.conf"
        [entry] = [line for line in path.read_text().splitlines() if f"name = {source}," in line]
        previous_value = self.sum_move_counter("partition_moves_total")
        removal = self.executor.submit(self.repeat_command, "cluster", "remove-worker", source)
        slowdown = self.executor.submit(self.slow_worker, other if kills_source else source, 8)
        self.wait_for_increase("partition_moves_total", previous_value)
        self.cluster.signal_nodes([source if kills_source else other], signal.SIGKILL)
        slowdown.result()
        if not kills_source:
            self.cluster.require_success("start", "--node", other)
        removal.result()
        if is_process_running(source_pid):
            self.cluster.signal_nodes([source], signal.SIGKILL)
        # The new worker takes the removed one's ports, which the HTTP sites know.
        name = f"worker-{next(self.worker_indexes)}"
        path.write_text(path.read_text().replace("nodes = [", "nodes = [\n" + entry.replace(source, name)))
        self.run_command("cluster", "init")
        self.cluster.require_success("start", "--node", name)
        self.repeat_command("cluster", "add-worker", name)

    def rotate_authority(self) -> None:
        """Kills a worker between the steps, so that it and its sites connect during the overlap."""
        for step in ("start", "switch", "finish"):
            self.repeat_command("credentials", "rotate-authority", step)
            name = self.random.choice(self.cluster.list_names("worker"))
            self.cluster.signal_nodes([name], signal.SIGKILL)
            self.cluster.start_nodes()

    def start_reversal(self) -> Future:
        """Bills records of the disputed subscriber, and reverses half of them in the background."""
        originals = self.run.deliver_originals(
            2 * REVERSED_RECORD_COUNT, subscriber_id=DISPUTED_SUBSCRIBER_ID
        )
        path = self.cluster.directory.with_name(f"reversal-{len(self.reversal_paths)}.csv")
        path.write_bytes(encode_csv(originals[::2]))
        self.reversal_paths.append(path)
        self.history.reversed_ids.update(record.get_id() for record in originals[::2])
        return self.executor.submit(self.repeat_command, "records", "reverse", "--file", path)

    def restore_cluster(self) -> str:
        """Loses every disk while acknowledged records are unpublished. Returns the loss's number."""
        cluster, directory = self.cluster, self.cluster.directory
        cluster.signal_nodes(cluster.list_names("coordinator"), signal.SIGKILL)
        time.sleep(4)
        names = cluster.list_names("worker") + cluster.list_names("ledger")
        cluster.signal_nodes(names, signal.SIGKILL)
        self.history.last_lost_batch = MAX_INT64
        self.history.worker_damages += [(name, time.monotonic(), True) for name in names]
        saved_credentials = directory.with_name("saved-credentials")
        shutil.copytree(directory / "credentials", saved_credentials)
        shutil.move(directory / "logs", directory.with_name("former-logs"))
        shutil.rmtree(directory)
        output = self.run_command("restore", *self.layout_options, "--credentials", saved_credentials)
        logging.info("restore: %s", output)
        append_jvm_options(directory)
        # The nodes of all hosts run from the administrator's directory.
        for host in HOSTS:
            shutil.copytree(directory / "hosts" / host / "data", directory / "data", dirs_exist_ok=True)
        cluster.start_nodes()
        self.limit_lost_batches()
        return output.split("dismiss-loss ")[1].split()[0]

    def inject_faults(self) -> Iterator[str]:
        run, cluster = self.run, self.cluster
        schedule = [
            ("kill a domain", self.kill_domain),
            ("lose the disks of a domain", lambda: self.kill_domain(deletes_disks=True)),
            ("pause a domain", self.pause_domain),
            ("isolate a domain", self.isolate_domain),
            ("kill the source of an evacuation", lambda: self.interrupt_evacuation(True)),
            ("kill another worker in an evacuation", lambda: self.interrupt_evacuation(False)),
            ("kill the source of a move", lambda: self.interrupt_moves(True)),
            ("slow the source of a move", lambda: self.interrupt_moves(False)),
            ("rotate the authority", self.rotate_authority),
        ]
        self.random.shuffle(schedule)
        time.sleep(FAULT_FREE_DURATION_S)
        logging.info("without faults: %s", dict(self.feed.sum_counts()))
        if timeout_count := self.feed.sum_counts()[f"timeouts_of_{ANSWER_TIMEOUT_S}_s"]:
            yield f"liveness: timeout_count={timeout_count} of binary sites without any fault"
        reversals = []
        for description, inject_fault in schedule:
            if self.options.faults not in description:
                continue
            originals = run.deliver_originals(REUSED_ID_COUNT)
            if not self.options.events and "domain" in description:
                reversals.append(self.start_reversal())
            start_time = time.monotonic()
            logging.info("%s", description)
            inject_fault()
            cluster.wait_for_replication()
            run.probe_site.deliver_conflicts(originals)
            run.wait_for_new_batch()
            logging.info("%s: recovered after %.1f s", description, time.monotonic() - start_time)
        for reversal in reversals:
            reversal.result()
        logging.info("counter increases before a kill: %s", dict(self.move_counts))
        for name in MOVE_COUNTERS if not self.options.faults else ():
            if not self.move_counts[name]:
                yield f"coverage: no worker was killed while {name} increased"

    def check_reversals(self) -> Iterator[str]:
        for path in self.reversal_paths[-1:]:
            result = json.loads(self.run_command("records", "reverse", "--file", path, "--json"))
            if (result["reversed"], result["reversed_before"]) != (0, REVERSED_RECORD_COUNT):
                yield f"reversal: the repetition after the restore gave result={result}"
        output = self.run_command("records", "get", DISPUTED_SUBSCRIBER_ID, "--format", "jsonl")
        self.history.itemized_rows = [
            (tuple(int(row[name]) for name in ("site_id", "stream_id", "sequence")), row["batch"], row["sign"])
            for row in map(json.loads, output.splitlines())
        ]

    def run_scenario(self) -> Iterator[str]:
        run, feed = self.run, self.feed
        stop_event = threading.Event()
        futures = []
        if self.options.events:
            event_reader = EventReader(self.history, self.cluster.list_urls("ledger"))
            futures.append(self.executor.submit(event_reader.follow_events, stop_event))
        try:
            with run.run_clients():
                self.run_command("backup")
                yield from self.inject_faults()
            # HTTP has no publication query, so those sites end before the disks are lost.
            run.wait_for_records()
            if missing_count := feed.sum_counts()["missing_records"]:
                yield f"saved: missing_count={missing_count} within the fault model"
            futures += [self.executor.submit(r.follow_ledger, stop_event) for r in run.readers]
            logging.info("losing every disk")
            loss_number = self.restore_cluster()
            run.wait_for_new_batch()
        finally:
            stop_event.set()
            feed.stop_sites(self.history)
            logging.info("binary sites: %s", dict(feed.sum_counts()))
        for future in futures:
            future.result()
        if site_count := feed.sum_counts()["unfinished_sites"]:
            yield f"liveness: site_count={site_count} still have unpublished records"
        if not feed.sum_counts()["missing_records"]:
            yield "coverage: the restore lost no acknowledged record"
        self.run_command("cluster", "dismiss-loss", loss_number)
        run.send_probes()
        verification = self.executor.submit(self.run_command, "archive", "verify")
        if self.options.events:
            for reader in (event_reader, EventReader(self.history, event_reader.urls)):
                wait_until("all events", reader.read_new_events)
            logging.info("event_count=%d", len(event_reader.events))
        elif self.reversal_paths:
            yield from self.check_reversals()
            logging.info("reversed_count=%d", len(self.history.reversed_ids))
        logging.info("archive verify: %s", verification.result())


def check_domains(directory: Path, options: argparse.Namespace) -> list[str]:
    # A collection of the history's millions of objects would pause every client for seconds.
    gc.set_threshold(700, 10, 10**9)
    options = argparse.Namespace(**vars(options) | {"job": "usage-totals"})
    cluster = Cluster(directory / "cluster")
    layout_options = ["--hosts", ",".join(HOSTS), "--workers", options.workers]
    layout_options += ["--base-port", options.base_port, "--archive", directory / "archive"]
    job_options = []
    if options.events:
        job_options = ["--job", "com.example.EventTotalsJob", "--job-jar", compile_event_job(directory)]
    cluster.require_success(
        "init",
        *layout_options,
        *job_options,
        *("--partitions", options.partitions, "--batch-interval", options.batch_interval),
        *("--set", f"checkpoint_interval_millis={options.checkpoint_interval_millis}"),
        *(f"--set={setting}" for setting in options.set),
    )
    append_jvm_options(cluster.directory)
    client_credentials.directory = cluster.directory / "credentials"
    with cluster:
        scenario = DomainScenario(cluster, options, layout_options)
        violations = scenario.run.collect_violations(scenario.run_scenario())
    return violations or list(find_undetected_output_mutations(scenario.history))
