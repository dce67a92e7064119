"""The fault schedule. Each fault stays within one failure domain's data, and is then undone."""

import logging
import random
import shutil
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import Cluster
from history import MAX_INT64, History

DISK_STATES = ("empty", "missing", "old", "corrupted")


def corrupt_files(directory: Path, generator: random.Random) -> None:
    """Damages half or all of the files, in one of several ways."""
    probability = generator.choice([0.5, 1])
    mode = generator.choice(["invert", "invert", "zero", "overwrite", "truncate", "delete"])
    logging.info("corrupting %s: mode=%s probability=%s", directory.name, mode, probability)
    for path in sorted(directory.rglob("*")):
        # Trailing zeros are preallocated space.
        content = path.read_bytes().rstrip(b"\0") if path.is_file() else b""
        if not content or generator.random() >= probability:
            continue
        offset = int(generator.random() * len(content))
        with path.open("r+b") as file:
            file.seek(offset)
            if mode == "invert":
                file.write(bytes([content[offset] ^ 0xFF]))
            elif mode == "zero":
                file.write(bytes(min(4096, len(content) - offset)))
            elif mode == "overwrite":
                file.seek(0)
                file.write(random.Random(offset).randbytes(len(content)))
            elif mode == "truncate":
                file.truncate()
            else:
                path.unlink()


class FaultInjector:
    def __init__(self, cluster: Cluster, history: History, seed: int):
        self.cluster = cluster
        self.history = history
        self.random = random.Random(seed)
        self.backup_root = cluster.directory.with_name(cluster.directory.name + "-backups")

    def create_schedule(self) -> list[tuple[str, Callable[[], None]]]:
        schedule = [
            ("kill all", partial(self.kill_nodes, ["all"])),
            ("pause all", partial(self.pause_nodes, ["all"])),
            ("stop and start all", self.restart_cluster),
            ("kill each role", partial(self.kill_nodes, ["leader", "worker", "ledger"])),
            ("terminate leader", partial(self.kill_nodes, ["leader"], signal.SIGTERM)),
            ("pause ledger, kill leader and worker", self.kill_during_backlog),
            ("damage every disk in turn", self.damage_every_disk),
            ("overwrite each worker's disk in turn", self.overwrite_largest_files),
            ("overlapping signals", self.overlap_signals),
        ]
        for target in ("worker", "leader", "ledger"):
            schedule.append((f"kill {target}", partial(self.kill_nodes, [target])))
            schedule.append((f"pause {target}", partial(self.pause_nodes, [target])))
            for state in DISK_STATES:
                schedule.append(
                    (f"{state} disk of {target}", partial(self.damage_disk, target, state))
                )
        self.random.shuffle(schedule)
        return schedule

    def select_nodes(self, targets: list[str]) -> list[str]:
        if targets == ["all"]:
            return list(self.cluster.nodes)
        return [
            self.cluster.find_leader()
            if target == "leader"
            else self.random.choice(self.cluster.list_names(target))
            for target in targets
        ]

    def kill_nodes(self, targets: list[str], signal_number: int = signal.SIGKILL) -> None:
        self.cluster.signal_nodes(self.select_nodes(targets), signal_number)
        time.sleep(self.random.uniform(0, 2))
        self.cluster.start_nodes()

    def pause_nodes(self, targets: list[str]) -> None:
        names = self.select_nodes(targets)
        self.cluster.signal_nodes(names, signal.SIGSTOP)
        time.sleep(self.random.uniform(0.5, 4))
        self.cluster.signal_nodes(names, signal.SIGCONT)

    def restart_cluster(self) -> None:
        self.cluster.require_success("stop")
        self.cluster.start_nodes()

    def kill_during_backlog(self) -> None:
        shard_names = self.select_nodes(["ledger"])
        self.cluster.signal_nodes(shard_names, signal.SIGSTOP)
        time.sleep(4)
        self.cluster.signal_nodes(self.select_nodes(["leader", "worker"]), signal.SIGKILL)
        time.sleep(1)
        self.cluster.signal_nodes(shard_names, signal.SIGCONT)
        self.cluster.start_nodes()

    def overlap_signals(self) -> None:
        """Kills and pauses nodes while others are paused or still recovering."""
        for _ in range(8):
            paused_name, *killed_names = self.random.sample(
                list(self.cluster.nodes), self.random.randint(2, 4)
            )
            self.cluster.signal_nodes([paused_name], signal.SIGSTOP)
            time.sleep(self.random.uniform(0, 0.7))
            self.cluster.signal_nodes(killed_names, signal.SIGKILL)
            for name in killed_names:
                self.cluster.require_success("start", "--node", name)
            self.cluster.signal_nodes([paused_name], signal.SIGCONT)
            self.cluster.get_status()

    def back_up_node(self, name: str) -> None:
        """Copies the data directory of the paused node, which yields a crash-consistent image."""
        shutil.rmtree(self.backup_root / name, ignore_errors=True)
        self.cluster.signal_nodes([name], signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(self.cluster.get_data_directory(name), self.backup_root / name)
        self.cluster.signal_nodes([name], signal.SIGCONT)

    def damage_every_disk(self) -> None:
        """Relies on fully_replicated alone: the next disk is damaged as soon as it is true."""
        state = self.random.choice(DISK_STATES)
        for name in list(self.cluster.nodes):
            self.restart_on_disk(name, state)

    def overwrite_largest_files(self) -> None:
        """Damages every copy of the same data in turn, in files that a restart has finished."""
        time.sleep(10)  # Input accumulates, so that its file is the largest.
        self.restart_cluster()
        self.cluster.wait_for_replication()
        for name in self.cluster.list_names("worker"):
            self.cluster.signal_nodes([name], signal.SIGKILL)
            paths = self.cluster.get_data_directory(name).iterdir()
            path = max(paths, key=lambda path: path.stat().st_size)
            quarter_size = path.stat().st_size // 4
            with path.open("r+b") as file:
                file.seek(quarter_size)
                file.write(b"\xa5" * 2 * quarter_size)
            self.history.worker_damages.append((name, time.monotonic(), True))
            self.cluster.start_nodes("--node", name)
            self.cluster.wait_for_replication()

    def damage_disk(self, target: str, state: str) -> None:
        [name] = self.select_nodes([target])
        if state == "old" and self.random.random() < 0.5:
            # Otherwise, the copy from the start of the run is restored.
            self.back_up_node(name)
            time.sleep(self.random.uniform(1, 4))
            self.cluster.wait_for_replication()
        self.restart_on_disk(name, state)

    def restart_on_disk(self, name: str, state: str) -> None:
        is_shard = name in self.cluster.list_names("ledger")
        self.cluster.signal_nodes([name], signal.SIGKILL)
        directory = self.cluster.get_data_directory(name)
        if state == "corrupted":
            corrupt_files(directory, random.Random(self.random.random()))
        else:
            shutil.rmtree(directory)
        if state == "empty":
            directory.mkdir()
        elif state == "old":
            shutil.copytree(self.backup_root / name, directory)
        if is_shard:
            self.history.last_lost_batch = MAX_INT64
        elif name in self.cluster.list_names("worker"):
            self.history.worker_damages.append((name, time.monotonic(), state == "corrupted"))
        self.cluster.start_nodes("--node", name)
        self.cluster.wait_for_replication()
        if is_shard:
            status = self.cluster.read_ledger("/v1/status").parse_object()
            self.history.last_lost_batch = status["visible_batch"]
