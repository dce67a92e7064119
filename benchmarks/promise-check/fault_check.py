"""Runs sites and readers while nodes fail, and verifies the recorded history."""

import argparse
import logging
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from cluster import CheckAborted, Cluster, send_request, wait_until
from faults import FaultInjector
from feed import REQUEST_INTERVAL_S, Site
from history import CSV_TYPE, History, Record, encode_csv, get_record_key
from mutations import find_undetected_mutations
from reader import ShardReader
from verifier import find_violations, list_manifest_ids

SITE_COUNT = 8
REUSED_ID_COUNT = 12
FORK_OBSERVATION_S = 10


class RecordedRun:
    """The clients of one cluster, and their history."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace):
        self.cluster = cluster
        self.records_per_request = int(options.records_per_s * REQUEST_INTERVAL_S / SITE_COUNT) + 1
        self.history = History(options.job, options.partitions)
        self.overflow_site, self.probe_site, *self.sites = [
            Site(self.history, cluster.list_urls("worker"), f"{options.seed}/site/{index}")
            for index in range(SITE_COUNT + 2)
        ]
        self.readers = [
            ShardReader(self.history, url, f"{options.seed}/reader/{index}")
            for index, url in enumerate(cluster.list_urls("ledger"))
        ]

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        stop_event = threading.Event()
        with ThreadPoolExecutor(len(self.sites) + len(self.readers) + 1) as executor:
            futures = [executor.submit(self.overflow_site.send_overflow, stop_event)]
            futures += [executor.submit(r.follow_ledger, stop_event) for r in self.readers]
            futures += [
                executor.submit(site.send_traffic, self.records_per_request, stop_event)
                for site in self.sites
            ]
            try:
                yield
            finally:
                stop_event.set()
            for future in futures:
                future.result()

    def wait_for_new_batch(self) -> None:
        last_batch = max(reader.visible_batch for reader in self.readers)
        wait_until("a new batch", lambda: any(r.visible_batch > last_batch for r in self.readers))

    def wait_for_records(self) -> None:
        """Waits until every acknowledged record and conflict is visible."""
        history = self.history
        missing = history.acknowledged_ids | history.conflicting_records
        visited_batches: set[int] = set()

        def is_complete() -> bool:
            self.readers[0].read_new_batches()
            for batch in (history.manifests.keys() & history.rejects.keys()) - visited_batches:
                visited_batches.add(batch)
                missing.difference_update(list_manifest_ids(history.manifests[batch][0]))
                missing.difference_update(record for record, _ in history.rejects[batch][0])
            return not missing

        wait_until("every acknowledged record to be visible", is_complete)

    def deliver_originals(self, record_count: int, **values) -> list[Record]:
        """Sends new records, and returns them once a running reader has seen their batch."""
        site = self.probe_site
        originals = [site.create_record(**values) for _ in range(record_count)]
        earlier_batches = set(self.history.manifests)
        site.deliver_records(originals)
        site.open_stream()
        missing_ids = {record.get_id() for record in originals}

        def is_visible() -> bool:
            for batch, versions in list(self.history.manifests.items()):
                if batch not in earlier_batches:
                    missing_ids.difference_update(list_manifest_ids(versions[0]))
            return not missing_ids

        wait_until("the originals to be visible", is_visible)
        return originals

    def reread_ledger(self) -> None:
        """Reads the totals and every batch from every shard, while no fault is active."""
        for reader in self.readers:
            wait_until("the totals", reader.read_totals)
            reader.next_batch = 1
            reader.allows_truncation = False
            wait_until("all batches", reader.read_new_batches)
            reader.allows_truncation = True

    def send_probes(self) -> None:
        """Sends one more record per key, which exposes wrong state in the workers."""
        history = self.history
        records_by_key = {get_record_key(history.job, r): r for r in history.sent_records.values()}
        self.probe_site.deliver_records(
            [
                self.probe_site.create_record(
                    subscriber_id=record.subscriber_id,
                    event_time=record.event_time,
                    rating_group=record.rating_group,
                )
                for _, record in sorted(records_by_key.items())
            ]
        )
        self.wait_for_records()

    def collect_violations(self, scenario: Iterator[str]) -> list[str]:
        """Runs the scenario, and verifies the history even if the scenario is aborted."""
        violations = []
        try:
            violations.extend(scenario)
            self.cluster.wait_for_outcomes()
            self.reread_ledger()
            wait_until("the open rejects", self.readers[0].read_open_rejects)
        except CheckAborted as error:
            violations.append(f"liveness: {error}")
            logging.error("%s", self.cluster.run_command("status").stdout)
        history = self.history
        logging.info(
            "sent=%d acknowledged=%d batches=%d reads=%d totals_reads=%d rejects=%s statuses=%s",
            len(history.sent_records),
            len(history.acknowledged_ids),
            len(history.manifests),
            len(history.visibility_reads),
            len(history.totals_reads),
            dict(Counter(reason for v in history.rejects.values() for _, reason in v[0])),
            dict(sum((site.status_counts for site in self.sites), Counter())),
        )
        return violations + find_violations(history)


def change_partition_count(run: RecordedRun) -> Iterator[str]:
    run.cluster.require_success("stop")
    result = run.cluster.run_command("start", "--partitions", run.history.partition_count + 1)
    if result.returncode == 0 or "partitions" not in result.stderr:
        yield f"partitions: a changed count gave exit code {result.returncode}: {result.stderr}"
    run.cluster.start_nodes()


def wipe_coordinators(run: RecordedRun) -> Iterator[str]:
    """Expects a stop with an alarm, and recovery once the data directories are restored."""
    cluster = run.cluster
    names = cluster.list_names("coordinator")
    directories = [cluster.get_data_directory(name) for name in names]
    cluster.signal_nodes(names, signal.SIGKILL)
    for directory in directories:
        directory.rename(directory.with_suffix(".saved"))
    for name in names:
        cluster.start_nodes("--node", name)
    # Until the fork is detected, workers may acknowledge these. They must then be billed.
    site = run.probe_site
    site.deliver_records([site.create_record() for _ in range(100)], is_retried=False)
    wait_until("an alarm", lambda: "history has forked" in cluster.require_success("status"))
    last_batch = max(run.history.manifests)
    deadline = time.monotonic() + FORK_OBSERVATION_S
    while time.monotonic() < deadline:
        for reader in run.readers:
            reader.read_new_batches()
            reader.read_totals()
        time.sleep(0.1)
    if max(run.history.manifests) > last_batch:
        yield f"stop: empty coordinators published past batch={last_batch}"
    # This record is not registered as sent, so the verifier also reports a batch that holds it.
    body = encode_csv([site.create_record()])
    for url in cluster.list_urls("worker"):
        if (status := send_request(url + "/v1/records", body, CSV_TYPE).status) != 503:
            yield f"stop: {url} answered input with status={status} during the fork"
    if cluster.get_status()["fully_replicated"]:
        yield "stop: fully_replicated is true although the metadata log is lost"
    cluster.signal_nodes(names, signal.SIGKILL)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".saved").rename(directory)
    cluster.start_nodes()


def check_coverage(samples_by_counter: dict[str, list[float]]) -> Iterator[str]:
    """Counters restart with their process, so each has one sample per fault."""
    for name, samples in samples_by_counter.items():
        positive_count = sum(sample > 0 for sample in samples)
        summary = f"{name} was positive after {positive_count} of {len(samples)} faults"
        logging.info("%s, and at most %d", summary, max(samples, default=0))
        if 2 * positive_count <= len(samples):
            yield f"coverage: {summary}"


def inject_faults(run: RecordedRun, options: argparse.Namespace) -> Iterator[str]:
    cluster = run.cluster
    injector = FaultInjector(cluster, run.history, options.seed)
    samples_by_counter: dict[str, list[float]] = {name: [] for name in options.require_counter}
    with run.run_clients():
        old_originals = run.deliver_originals(500)
        for name in cluster.nodes:
            injector.back_up_node(name)
        for description, inject_fault in injector.create_schedule():
            if options.faults not in description:
                continue
            originals = run.deliver_originals(2 * REUSED_ID_COUNT)
            originals += [old_originals.pop() for _ in range(REUSED_ID_COUNT)]
            start_time = time.monotonic()
            # The fault interrupts the comparison of the first conflicts, and precedes the others.
            run.probe_site.deliver_conflicts(originals[:REUSED_ID_COUNT])
            inject_fault()
            run.probe_site.deliver_conflicts(originals[REUSED_ID_COUNT:])
            cluster.wait_for_replication()
            run.wait_for_new_batch()
            logging.info("%s: recovered after %.1f s", description, time.monotonic() - start_time)
            for name, samples in samples_by_counter.items():
                samples.append(cluster.sum_counter("worker", name))
    yield from check_coverage(samples_by_counter)
    run.wait_for_records()
    run.send_probes()
    cluster.wait_for_outcomes()
    run.reread_ledger()
    logging.info("changing the partition count")
    yield from change_partition_count(run)
    cluster.wait_for_replication()
    wait_until("all batches", run.readers[0].read_new_batches)
    logging.info("wiping all coordinators")
    yield from wipe_coordinators(run)
    run.send_probes()


def inject_idle_faults(run: RecordedRun, options: argparse.Namespace) -> Iterator[str]:
    """Injects the disk faults with no input, so that no new batch can drive the recovery."""
    injector = FaultInjector(run.cluster, run.history, options.seed)
    with run.run_clients():
        for name in run.cluster.nodes:
            injector.back_up_node(name)
    for description, inject_fault in injector.create_schedule():
        if "disk" in description and options.faults in description:
            run.wait_for_records()
            inject_fault()
            if not all(reader.read_totals() for reader in run.readers):
                yield f"replicated: after {description}, a shard does not serve the totals"
            logging.info("%s: recovered", description)
            if injector.random.random() < 0.3:
                run.probe_site.deliver_records([run.probe_site.create_record()])
    run.send_probes()


def create_cluster(directory: Path, options: argparse.Namespace) -> Cluster:
    return Cluster(
        directory / "cluster",
        *("--base-port", options.base_port, "--job", options.job),
        *("--workers", options.workers, "--ledger-shards", options.ledger_shards),
        *("--partitions", options.partitions, "--batch-interval", options.batch_interval),
        *("--set", f"checkpoint_interval_millis={options.checkpoint_interval_millis}"),
        "--for-tests",
        *(f"--set={setting}" for setting in options.set),
    )


def check_faults(directory: Path, options: argparse.Namespace) -> list[str]:
    with create_cluster(directory, options) as cluster:
        run = RecordedRun(cluster, options)
        return run.collect_violations(inject_faults(run, options))


def check_idle_faults(directory: Path, options: argparse.Namespace) -> list[str]:
    with create_cluster(directory, options) as cluster:
        run = RecordedRun(cluster, options)
        return run.collect_violations(inject_idle_faults(run, options))


def check_verifier(directory: Path, options: argparse.Namespace) -> list[str]:
    """Records a short run without faults, and expects each mutation of it to be detected."""
    with create_cluster(directory, options) as cluster:
        run = RecordedRun(cluster, options)
        with run.run_clients():
            run.probe_site.deliver_conflicts(run.deliver_originals(REUSED_ID_COUNT))
            for _ in range(3):
                run.wait_for_new_batch()
        run.wait_for_records()
        violations = run.collect_violations(iter([]))
    return violations + list(find_undetected_mutations(run.history))
