"""Loses ledger nodes permanently under load, and reads from holders that were replaced."""

import argparse
import logging
import random
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import wait_until
from fault_check import REUSED_ID_COUNT, RecordedRun, create_cluster
from history import MAX_INT64

MIN_SHARD_COUNT = 5


class LedgerLossScenario:
    def __init__(self, run: RecordedRun, seed: int):
        self.run = run
        self.cluster = run.cluster
        self.random = random.Random(seed)
        self.readers_by_name = dict(zip(self.cluster.list_names("ledger"), run.readers))

    def wait_for_hot_copies(self) -> None:
        """Waits until ledger_copy_missing has been absent for longer than its 10 s threshold."""
        alarm_time = time.monotonic()

        def has_copies() -> bool:
            nonlocal alarm_time
            alarm_codes = self.cluster.find_alarm_codes()
            if alarm_codes is None or "ledger_copy_missing" in alarm_codes:
                alarm_time = time.monotonic()
            return time.monotonic() - alarm_time > 12

        wait_until("a hot copy of every shard", has_copies)

    def read_from_replaced_holder(self, name: str, pauses_coordinators: bool) -> None:
        """Queues reads at a paused node after later batches were visible, and then resumes it."""
        reader = self.readers_by_name[name]
        coordinator_names = self.cluster.list_names("coordinator") if pauses_coordinators else []
        self.cluster.signal_nodes([name], signal.SIGSTOP)
        try:
            for _ in range(3):
                self.run.wait_for_new_batch()
            self.cluster.signal_nodes(coordinator_names, signal.SIGSTOP)
            with ThreadPoolExecutor(24) as executor:
                futures = [executor.submit(reader.read_totals, str(key)) for key in range(1, 21)]
                futures.append(executor.submit(reader.read_totals))
                futures.append(executor.submit(reader.read_path, "/v1/status"))
                time.sleep(0.3)
                self.cluster.signal_nodes([name], signal.SIGCONT)
                for future in futures:
                    future.result()
        finally:
            self.cluster.signal_nodes([name, *coordinator_names], signal.SIGCONT)

    def destroy_nodes(self, names: list[str], killed_names: list[str]) -> None:
        """Deletes the ledger nodes in names. The nodes in killed_names crash too, and restart."""
        self.cluster.signal_nodes(names + killed_names, signal.SIGKILL)
        for name in names:
            shutil.rmtree(self.cluster.get_data_directory(name))
            self.run.readers.remove(self.readers_by_name.pop(name))
        for name in killed_names:
            self.cluster.start_nodes("--node", name)

    def lose_nodes(self, names: list[str], killed_names: list[str]) -> None:
        run = self.run
        originals = run.deliver_originals(2 * REUSED_ID_COUNT)
        run.probe_site.deliver_conflicts(originals[:REUSED_ID_COUNT])
        start_time = time.monotonic()
        self.destroy_nodes(names, killed_names)
        run.probe_site.deliver_conflicts(originals[REUSED_ID_COUNT:])
        run.deliver_originals(1)
        duration_s = time.monotonic() - start_time
        logging.info("lost %s, killed %s: billed after %.1f s", names, killed_names, duration_s)

    def inject_faults(self) -> Iterator[str]:
        run = self.run
        worker_names = self.cluster.list_names("worker")
        with run.run_clients():
            self.wait_for_hot_copies()
            for index, name in enumerate(self.readers_by_name):
                self.read_from_replaced_holder(name, pauses_coordinators=index % 2 == 1)
                self.wait_for_hot_copies()
                logging.info("read from %s after its replacement", name)
            # A failover keeps the row history, so the readers still accept no 410.
            self.lose_nodes([self.random.choice(list(self.readers_by_name))], [])
            self.wait_for_hot_copies()
            while len(self.readers_by_name) > 3:
                self.lose_nodes(
                    [self.random.choice(list(self.readers_by_name))],
                    [self.cluster.find_leader(), self.random.choice(worker_names)],
                )
                self.wait_for_hot_copies()
            # Two of three nodes have some shard and its copy, which the workers must rebuild.
            run.history.last_lost_batch = MAX_INT64
            self.lose_nodes(self.random.sample(list(self.readers_by_name), 2), [])
        run.wait_for_records()
        # Every worker then restores its partitions, and the probes expose a wrong state.
        restarted_names = [*worker_names, *self.readers_by_name]
        self.destroy_nodes([], restarted_names)
        run.send_probes()
        if exited_names := [
            node["name"]
            for node in self.cluster.get_status()["nodes"]
            if not node["running"] and (node["role"] != "ledger" or node["name"] in restarted_names)
        ]:
            yield f"liveness: nodes {exited_names} exited without a signal"


def check_ledger_loss(directory: Path, options: argparse.Namespace) -> list[str]:
    shard_count = max(options.ledger_shards, MIN_SHARD_COUNT)
    options = argparse.Namespace(**vars(options) | {"ledger_shards": shard_count})
    with create_cluster(directory, options) as cluster:
        run = RecordedRun(cluster, options)
        return run.collect_violations(LedgerLossScenario(run, options.seed).inject_faults())
