"""Sites that use version 4 of the binary protocol, and keep each record until it is published."""

import asyncio
import contextlib
import itertools
import multiprocessing
import random
import struct
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from cluster import RECOVERY_TIMEOUT_S, Cluster, client_credentials
from feed import Site
from history import History, Record

HELLO, WELCOME, DATA_FRAME, ACKNOWLEDGEMENT, RETRY_LATER, REFUSAL = range(1, 7)
SITE_LIMITED, PUBLICATION_QUERY, PUBLICATION_ANSWER = 8, 10, 11
ANSWER_TIMEOUT_S = 30
SHORT_ANSWER_TIMEOUT_S = 3
QUERY_INTERVAL_S = 30
QUERY_RETRY_INTERVAL_S = 10
LIGHT_INTERVAL_S = 3
HEAVY_INTERVAL_S = 0.5
GROUP_COUNT = 4
BURST_FRAME_COUNT = 6
BURST_FRAME_RECORDS = 2000
# Above the 10 s after which a worker polls a socket again, so that each burst promotes it anew.
BURST_INTERVAL_S = 14


def compute_crc_table_entry(remainder: int) -> int:
    for _ in range(8):
        remainder = remainder >> 1 ^ (0x82F63B78 if remainder & 1 else 0)
    return remainder


CRC_TABLE = [compute_crc_table_entry(byte) for byte in range(256)]


def encode_message(message_type: int, fields: bytes) -> bytes:
    content = bytes([message_type]) + fields
    remainder = 0xFFFFFFFF
    for byte in content:
        remainder = remainder >> 8 ^ CRC_TABLE[(remainder ^ byte) & 0xFF]
    return struct.pack("<I", len(content) + 4) + content + struct.pack("<I", remainder ^ 0xFFFFFFFF)


def encode_frame(request_id: int, records: list[Record]) -> bytes:
    columns = list(zip(*records))[3:]
    columns[0] = [int("1" + subscriber_id) for subscriber_id in columns[0]]
    body = b"".join(struct.pack(f"<BB{len(records)}q", 64, 0, *column) for column in columns)
    header = struct.pack("<4QI", request_id, *records[0].get_id(), len(records))
    return encode_message(DATA_FRAME, header + body)


async def read_message(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    content = await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))
    return content[0], content[1:-4]


@dataclass
class Frame:
    records: list[Record]
    message: bytes
    # When to send the frame, or None while it awaits its answer.
    send_time: float | None = 0


class BinarySite:
    def __init__(self, group: "SiteGroup", seed: str, is_heavy: bool):
        self.group = group
        self.history = group.history
        self.source = Site(group.history, [""], seed)
        self.random = random.Random(seed + "/timing")
        self.is_heavy = is_heavy
        has_short_timeout = not is_heavy and self.random.random() < 0.1
        self.timeout_s = SHORT_ANSWER_TIMEOUT_S if has_short_timeout else ANSWER_TIMEOUT_S
        self.request_ids = itertools.count(1)
        self.pending_frames: dict[int, Frame] = {}
        self.retained_frames: list[list[Record]] = []
        self.query_id = self.queried_frame_count = 0
        self.query_time = self.burst_time = self.answer_time = 0.0
        self.preferred_address = ""

    def add_frame(self, records: list[Record]) -> None:
        request_id = next(self.request_ids)
        self.pending_frames[request_id] = Frame(records, encode_frame(request_id, records))

    def create_frames(self) -> None:
        record_counts = [self.random.randint(1, 3)]
        if self.is_heavy and time.monotonic() > self.burst_time:
            self.burst_time = time.monotonic() + BURST_INTERVAL_S * self.random.uniform(1, 1.5)
            self.group.counts["bursts"] += 1
            record_counts = [BURST_FRAME_RECORDS] * BURST_FRAME_COUNT
        for record_count in record_counts:
            records = [self.source.create_record() for _ in range(record_count)]
            for record in records:
                record_id = record.get_id()
                self.history.sent_records[record_id] = record
                self.history.first_send_times[record_id] = time.monotonic()
            self.add_frame(records)

    async def send_frames(self, writer: asyncio.StreamWriter) -> None:
        for frame in list(self.pending_frames.values()):
            if frame.send_time is None or frame.send_time > time.monotonic():
                continue
            frame.send_time, self.answer_time = None, time.monotonic()
            self.history.attempt_counts.update(frame.records)
            message = frame.message
            # Two reads in a row that end inside a message also promote a socket.
            for _ in range(2 if self.random.random() < 0.02 else 0):
                writer.write(message[:20])
                message = message[20:]
                await asyncio.sleep(0.15)
            writer.write(message)

    def send_query(self, writer: asyncio.StreamWriter) -> None:
        if not self.retained_frames or time.monotonic() < self.query_time:
            return
        if not self.queried_frame_count:
            self.query_id += 1
            self.queried_frame_count = len(self.retained_frames)
        self.query_time = time.monotonic() + QUERY_RETRY_INTERVAL_S
        ranges = b"".join(
            struct.pack("<4Q", *records[0].get_id(), len(records))
            for records in self.retained_frames[: self.queried_frame_count]
        )
        header = struct.pack("<QI", self.query_id, self.queried_frame_count)
        writer.write(encode_message(PUBLICATION_QUERY, header + ranges))

    def apply_publication_answer(self, fields: bytes) -> None:
        """Resends the missing records, and forgets all others of the query."""
        if not self.queried_frame_count or struct.unpack_from("<Q", fields)[0] != self.query_id:
            return
        for _, _, first_sequence, count in struct.iter_unpack("<4Q", fields[12:]):
            for records in self.retained_frames[: self.queried_frame_count]:
                missing = [r for r in records if 0 <= r.sequence - first_sequence < count]
                if missing:
                    self.history.acknowledged_counts.subtract(missing)
                    self.group.counts["missing_records"] += len(missing)
                    self.add_frame(missing)
        del self.retained_frames[: self.queried_frame_count]
        self.queried_frame_count = 0
        self.group.counts["publication_answers"] += 1
        self.query_time = time.monotonic() + QUERY_INTERVAL_S * (not self.group.is_stopping)

    async def read_answers(self, reader: asyncio.StreamReader) -> None:
        """Returns when the worker asks the site to switch."""
        while True:
            message_type, fields = await read_message(reader)
            self.answer_time = time.monotonic()
            if message_type == ACKNOWLEDGEMENT:
                records = self.pending_frames.pop(struct.unpack("<Q", fields)[0]).records
                self.history.acknowledged_counts.update(records)
                self.history.acknowledged_ids.update(record.get_id() for record in records)
                self.retained_frames.append(records)
            elif message_type in (RETRY_LATER, SITE_LIMITED):
                request_id, delay_millis = struct.unpack_from("<QI", fields)
                self.group.counts["deferrals"] += 1
                if message_type == RETRY_LATER and fields[12]:
                    length = struct.unpack_from("<I", fields, 13)[0]
                    self.preferred_address = fields[17 : 17 + length].decode()
                    return
                if request_id:
                    delay_s = min(10, delay_millis / 1000)
                    self.pending_frames[request_id].send_time = time.monotonic() + delay_s
            elif message_type == PUBLICATION_ANSWER:
                self.apply_publication_answer(fields)
            elif message_type == REFUSAL:
                self.history.response_errors.append(f"site protocol: refusal={fields[8:]!r}")

    def is_finished(self) -> bool:
        return self.group.is_stopping and not (self.pending_frames or self.retained_frames)

    async def run_connection(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        context = client_credentials.get_context("gateway")
        connection = asyncio.open_connection(host, int(port), ssl=context)
        reader, writer = await asyncio.wait_for(connection, ANSWER_TIMEOUT_S)
        self.group.counts["connections"] += 1
        writer.write(encode_message(HELLO, b"TLLY" + struct.pack("<I", 4)))
        for frame in self.pending_frames.values():
            frame.send_time = 0
        self.queried_frame_count, self.query_time = 0, 0
        answers = asyncio.create_task(self.read_answers(reader))
        try:
            while not answers.done() and not self.is_finished():
                if not self.pending_frames and not self.group.is_stopping:
                    self.create_frames()
                await self.send_frames(writer)
                self.send_query(writer)
                interval_s = HEAVY_INTERVAL_S if self.is_heavy else LIGHT_INTERVAL_S
                await asyncio.wait([answers], timeout=interval_s)
                is_waiting = any(frame.send_time is None for frame in self.pending_frames.values())
                if is_waiting and time.monotonic() - self.answer_time > self.timeout_s:
                    self.group.counts[f"timeouts_of_{self.timeout_s}_s"] += 1
                    return
        finally:
            writer.transport.abort()
            if not answers.cancel():
                answers.result()

    async def send_traffic(self) -> None:
        # Heavy sites connect last, so that their sockets start in the polled set.
        await asyncio.sleep(self.random.uniform(0, 10) + 10 * self.is_heavy)
        while not self.is_finished():
            address, self.preferred_address = self.preferred_address, ""
            try:
                await self.run_connection(address or self.random.choice(self.group.addresses))
            except (OSError, EOFError, asyncio.TimeoutError) as error:
                self.group.counts[type(error).__name__] += 1
            await asyncio.sleep(self.random.uniform(0, 0.5 if self.is_heavy else 6))


class SiteGroup:
    """One heavy and many light sites in one process, each with its own connection."""

    def __init__(self, addresses: list[str], site_count: int, seed: str):
        self.addresses = addresses
        self.history = History("", 0)
        self.counts: Counter[str] = Counter()
        self.is_stopping = False
        self.sites = [BinarySite(self, f"{seed}/{index}", index == 0) for index in range(site_count)]

    async def run_sites(self, stop_event: threading.Event, shared_counts: dict) -> None:
        """Returns once stop_event is set and every record is reported as published."""
        traffic = asyncio.gather(*(site.send_traffic() for site in self.sites))
        while not (self.is_stopping or traffic.done()):
            await asyncio.sleep(1)
            shared_counts.update(self.counts)
            self.is_stopping = stop_event.is_set()
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(traffic, RECOVERY_TIMEOUT_S)
        shared_counts.update(self.counts, unfinished_sites=sum(not s.is_finished() for s in self.sites))


def run_site_group(addresses: list[str], site_count: int, seed: str, *shared_objects) -> History:
    group = SiteGroup(addresses, site_count, seed)
    asyncio.run(group.run_sites(*shared_objects))
    return group.history


class BinaryFeed:
    """Starts the groups. It forks, so create it before any thread."""

    def __init__(self, cluster: Cluster, site_count: int, seed: int):
        context = multiprocessing.get_context("fork")
        self.manager = context.Manager()
        self.stop_event = self.manager.Event()
        self.counts_by_group = [self.manager.dict() for _ in range(GROUP_COUNT)]
        self.executor = ProcessPoolExecutor(GROUP_COUNT, context)
        addresses = [cluster.nodes[name]["site_address"] for name in cluster.list_names("worker")]
        self.futures = [
            self.executor.submit(
                run_site_group, addresses, site_count // GROUP_COUNT, f"{seed}/binary/{index}", self.stop_event, counts
            )
            for index, counts in enumerate(self.counts_by_group)
        ]

    def sum_counts(self) -> Counter[str]:
        return sum((Counter(counts.copy()) for counts in self.counts_by_group), Counter())

    def stop_sites(self, history: History) -> None:
        """Waits for the groups, and adds their records to history."""
        self.stop_event.set()
        while self.futures:
            group_history = self.futures.pop().result()
            for name in ("sent_records", "acknowledged_ids", "attempt_counts", "acknowledged_counts", "first_send_times"):
                getattr(history, name).update(getattr(group_history, name))
            history.response_errors += group_history.response_errors
        self.executor.shutdown()
