#!/usr/bin/env python3
"""A client of the site protocol (docs/protocol.md), with one frame in flight.

As a program, it sends the JSON Lines on standard input as new records of one site:

    python3 tally_client.py --site-id 17 127.0.0.1:7410 127.0.0.1:7413 < records.jsonl
"""

from __future__ import annotations

import argparse
import contextlib
import io
import itertools
import json
import os
import random
import secrets
import selectors
import socket
import ssl
import struct
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager
from datetime import date, datetime, timedelta, timezone
from typing import Any, NamedTuple

HELLO, WELCOME, DATA_FRAME, ACKNOWLEDGEMENT, RETRY_LATER, REFUSAL = range(1, 7)
WORKER_LIST, SITE_LIMITED, BUSY = 7, 8, 9
INTEGER, TIMESTAMP, DATE, DIGITS, STRING = range(1, 6)
PROTOCOL_VERSION = 3
UNSUPPORTED_VERSION_CODE, PROTOCOL_ERROR_CODE, INVALID_FRAME_CODE = 1, 2, 3
MAX_MESSAGE_BYTES = 4 << 20
FRAME_RECORDS = 1000
WORKER_REFRESH_SECONDS = 1.0
MIN_TIMEOUT_SECONDS, INITIAL_TIMEOUT_SECONDS, MAX_TIMEOUT_SECONDS = 1.0, 3.0, 30.0
CERTIFICATE_TIME_CODES = (9, 10)  # OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID and _HAS_EXPIRED.
CERTIFICATE_NAME_CODES = (62, 64)  # X509_V_ERR_HOSTNAME_MISMATCH and _IP_ADDRESS_MISMATCH.
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
NO_LOCK = contextlib.nullcontext()


class RefusedError(Exception):
    """The cluster refused the request, and would refuse it again.

    Nothing is stored, unless `unfinished_batch` is set: an earlier attempt may have stored that
    batch, so remove the cause and pass it to `send_batch`.
    """

    def __init__(self, reason: str, code: int = INVALID_FRAME_CODE) -> None:
        super().__init__(reason)
        self.code = code
        self.unfinished_batch: NumberedBatch | None = None

    def __str__(self) -> str:
        suffix = "; an earlier attempt may have stored the frame" if self.unfinished_batch else ""
        return super().__str__() + suffix


class BatchFields(NamedTuple):
    site_id: int
    stream_id: int
    first_sequence: int
    records: tuple[Mapping[str, Any], ...]


class NumberedBatch(BatchFields):
    """Records with their ids. However often it is sent, each record is billed once."""

    may_be_stored = False  # Whether a worker was sent this batch, and has not refused it.


class UnfinishedSendError(Exception):
    """Nothing was sent, because the thread's interrupted send of `batch` may be stored."""

    def __init__(self, batch: NumberedBatch) -> None:
        super().__init__(
            f"the send of {len(batch.records)} records from sequence={batch.first_sequence} was"
            " interrupted, and new ids could bill them twice; send this error's batch to finish it"
        )
        self.batch = batch


def copy_records(records: Iterable[Mapping[str, Any]]) -> tuple[Mapping[str, Any], ...]:
    return tuple(dict(record) for record in records)


def excludes_storage(error: BaseException) -> bool:
    """Returns whether `error` proves that no worker has stored the batch of the failed send."""
    if isinstance(error, RefusedError):
        return error.unfinished_batch is None
    return isinstance(error, ValueError)


class RetryLaterError(ConnectionError):
    """The worker asked for a resend, to itself if `keeps_connection`."""

    def __init__(
        self, reason: str, delay_seconds: float, keeps_connection: bool, next_receiver: str = ""
    ) -> None:
        super().__init__(reason)
        self.delay_seconds = min(delay_seconds, 10)
        self.keeps_connection = keeps_connection
        self.next_receiver = next_receiver


class Status(NamedTuple):
    pending_record_count: int
    oldest_pending_age_seconds: float
    acknowledged_record_count: int
    refused_record_count: int
    last_problem: str


class Field(NamedTuple):
    name: str
    type: int
    optional: bool
    minimum: int
    maximum: int


def compute_crc_table_entry(remainder: int) -> int:
    for _ in range(8):
        remainder = remainder >> 1 ^ (0x82F63B78 if remainder & 1 else 0)
    return remainder


CRC_TABLE = [compute_crc_table_entry(byte) for byte in range(256)]


def compute_crc32c(data: bytes) -> bytes:
    remainder = 0xFFFFFFFF
    for byte in data:
        remainder = remainder >> 8 ^ CRC_TABLE[(remainder ^ byte) & 0xFF]
    return struct.pack("<I", remainder ^ 0xFFFFFFFF)


def read_values(stream: io.BufferedIOBase, layout: str) -> tuple[Any, ...]:
    size = struct.calcsize("<" + layout)
    data = stream.read(size)
    if len(data) != size:
        raise ConnectionError(f"the connection closed after {len(data)} of {size} bytes")
    return struct.unpack("<" + layout, data)


def read_text(stream: io.BufferedIOBase) -> str:
    (length,) = read_values(stream, "I")
    return stream.read(length).decode()


def read_address(stream: io.BufferedIOBase) -> str:
    return f"{read_text(stream)}:{read_values(stream, 'I')[0]}"


def check_message_size(content: bytes) -> None:
    if len(content) + 4 > MAX_MESSAGE_BYTES:
        raise ValueError(f"message size={len(content) + 4} exceeds {MAX_MESSAGE_BYTES}")


def parse_receiver(receiver: str) -> tuple[str, int]:
    host, _, port = receiver.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and 0 < int(port) < 65536):
        raise ValueError(f"receiver={receiver!r} must be HOST:PORT")
    return host.strip("[]"), int(port)


def raise_if_from_signal_handler(problem: OSError) -> None:
    """A signal handler is the only function that gets the frame of its caller as an argument."""
    frames = [frame for frame, _ in traceback.walk_tb(problem.__traceback__)]
    for caller, callee in itertools.pairwise(frames):
        for value in callee.f_locals.values():
            if any(item is caller for item in (value if isinstance(value, tuple) else [value])):
                raise problem


def describe_problem(problem: OSError) -> str:
    if isinstance(problem, ssl.SSLCertVerificationError):
        if problem.verify_code in CERTIFICATE_NAME_CODES:
            return f"the worker's certificate does not name this address ({problem})"
        if problem.verify_code in CERTIFICATE_TIME_CODES:
            return f"the worker's certificate has expired, or this clock is wrong ({problem})"
        return f"the worker's certificate is not from the credential's cluster ({problem})"
    if isinstance(problem, ssl.SSLError) and "ALERT" in (problem.reason or ""):
        return f"the worker refused the credential: it is revoked, expired or foreign ({problem})"
    return str(problem)


def convert_value(field: Field, value: Any) -> int | bytes:
    """Returns a value as the protocol stores it. The worker checks its range."""
    if value is None and field.optional:
        return b"" if field.type == STRING else 0
    if field.type in (INTEGER, TIMESTAMP) and type(value) is int and abs(value) < 1 << 63:
        return value
    if isinstance(value, str):
        if field.type == STRING:
            return value.encode()
        if field.type == DIGITS and value.isascii() and value.isdigit() and len(value) <= 18:
            return int("1" + value)
        if field.type == DATE:
            return (date.fromisoformat(value) - EPOCH.date()).days
        if field.type == TIMESTAMP and (instant := datetime.fromisoformat(value)).tzinfo:
            return (instant - EPOCH) // timedelta(milliseconds=1)
    raise ValueError(f"{field.name}={value!r} does not fit field type {field.type}")


def encode_body(fields: Sequence[Field], records: Sequence[Mapping[str, Any]]) -> bytes:
    names = {field.name for field in fields}
    if unknown_names := {name for record in records for name in record} - names:
        raise ValueError(f"fields {sorted(unknown_names)} must be among {sorted(names)}")
    body = bytearray()
    for field in fields:
        values = [convert_value(field, record.get(field.name)) for record in records]
        numbers = [len(value) if isinstance(value, bytes) else value for value in values]
        body += struct.pack(f"<BB{len(numbers)}q", 64, 0, *numbers)  # Width 64, base 0.
        body += b"".join(value for value in values if isinstance(value, bytes))
    return bytes(body)


def connect_socket(address_entries: Sequence[Any], timeout_seconds: float) -> socket.socket:
    """Connects to the first reachable entry of a `getaddrinfo` result."""
    family, socket_type, protocol, _, address = address_entries[0]
    try:
        with contextlib.ExitStack() as cleanup:
            connected = cleanup.enter_context(socket.socket(family, socket_type, protocol))
            connected.settimeout(timeout_seconds)
            connected.connect(address)
            cleanup.pop_all()
        return connected
    except OSError as problem:
        raise_if_from_signal_handler(problem)
        if len(address_entries) == 1:
            raise
        return connect_socket(address_entries[1:], timeout_seconds)


class Connection:
    """A connection to one worker."""

    def __init__(
        self,
        receiver: str,
        connect_timeout_seconds: float,
        fork_lock: AbstractContextManager[Any] = NO_LOCK,
    ) -> None:
        """Holds `fork_lock` in the resolver and in OpenSSL, but never to wait for the worker."""
        self.fork_lock = fork_lock
        self.receiver = receiver
        self.host, port = parse_receiver(receiver)
        with fork_lock:
            entries = socket.getaddrinfo(self.host, port, type=socket.SOCK_STREAM)
        self.socket = connect_socket(entries, connect_timeout_seconds)
        self.reader: io.BufferedIOBase = io.BytesIO()
        self.fields: list[Field] = []
        self.commit_interval_seconds = 0.0
        self.workers: list[str] = []
        self.cluster_id = ""
        self.is_direct = False  # Whether `receiver` is the worker's own address, not a proxy's.

    def start_tls(self, tls_context: ssl.SSLContext) -> None:
        timeout_seconds = self.socket.gettimeout()
        with self.fork_lock:
            self.socket = tls_socket = tls_context.wrap_socket(
                self.socket, server_hostname=self.host, do_handshake_on_connect=False
            )
        tls_socket.setblocking(False)
        while True:
            try:
                with self.fork_lock:
                    tls_socket.do_handshake()
                break
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            with selectors.DefaultSelector() as selector:
                selector.register(tls_socket, event)
                if not selector.select(timeout_seconds):
                    raise TimeoutError("the TLS handshake timed out")
        tls_socket.settimeout(timeout_seconds)

    def start_session(self, tls_context: ssl.SSLContext | None) -> None:
        if tls_context:
            self.start_tls(tls_context)
        self.reader = self.socket.makefile("rb")
        hello = struct.pack("<B4sI", HELLO, b"TLLY", PROTOCOL_VERSION)
        welcome = self.send_request(hello, WELCOME)
        _, _, _, commit_interval_millis, field_count = read_values(welcome, "IIIII")
        self.commit_interval_seconds = commit_interval_millis / 1000
        for _ in range(field_count):
            self.fields.append(Field(read_text(welcome), *read_values(welcome, "B?qq")))
        self.cluster_id = read_text(welcome)

    def send_request(self, content: bytes, expected_type: int) -> io.BytesIO:
        """Returns the fields of the answer of `expected_type`. An OSError asks for a resend."""
        # After a failed write, the read finds the reason, such as a TLS alert.
        with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            self.socket.sendall(
                struct.pack("<I", len(content) + 4) + content + compute_crc32c(content)
            )
        answer_type, answer = self.read_answer()
        if answer_type == SITE_LIMITED:
            _, delay_millis = read_values(answer, "QI")
            raise RetryLaterError(read_text(answer), delay_millis / 1000, keeps_connection=True)
        if answer_type == RETRY_LATER:
            _, delay_millis, switch_receiver = read_values(answer, "QI?")
            preferred_receiver, reason = read_text(answer), read_text(answer)
            delay_seconds = 0 if switch_receiver else delay_millis / 1000
            next_receiver = preferred_receiver if self.is_direct else ""
            raise RetryLaterError(reason, delay_seconds, False, next_receiver)
        if answer_type == REFUSAL:
            _, code = read_values(answer, "QB")
            if code in (UNSUPPORTED_VERSION_CODE, PROTOCOL_ERROR_CODE):
                raise ConnectionError(read_text(answer))
            raise RefusedError(read_text(answer), code)
        if answer_type != expected_type:
            raise ConnectionError(f"answer type={answer_type}, expected {expected_type}")
        return answer

    def read_answer(self, awaits_workers: bool = False) -> tuple[int, io.BytesIO]:
        """Returns the type and the fields of the next message other than an unawaited notice."""
        while True:
            (length,) = read_values(self.reader, "I")
            if not 5 <= length <= MAX_MESSAGE_BYTES:
                raise ConnectionError(f"answer length={length} is invalid")
            data, checksum = read_values(self.reader, f"{length - 4}s4s")
            if checksum != compute_crc32c(data):
                raise ConnectionError("the answer has a wrong checksum")
            answer = io.BytesIO(data[1:])
            if data[0] == BUSY:
                delay_seconds = min(10, read_values(answer, "I")[0] / 1000)
                self.socket.settimeout(max(delay_seconds, self.socket.gettimeout() or 0))
            elif data[0] == WORKER_LIST:
                self.is_direct = read_address(answer) == self.receiver
                self.workers = [read_address(answer) for _ in range(*read_values(answer, "I"))]
                if awaits_workers:
                    return WORKER_LIST, answer
            else:
                return data[0], answer

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


class ReceiverRotation:
    """Yields the first receiver, and then the known ones in random order, the silent ones last.

    One other announced worker follows each round.
    """

    def __init__(self, receivers: Sequence[str]) -> None:
        for receiver in receivers:
            parse_receiver(receiver)
        self.configured = list(receivers)
        self.regular = list(receivers)
        self.announced: list[str] = []
        self.announced_while_idle: list[str] = []  # May be later than the send connection's list.
        self.untried = list(receivers)
        self.silent: set[str] = set()
        self.next_receiver = receivers[0]

    def record_workers(self, connection: Connection) -> None:
        if connection.workers:
            self.announced = connection.workers
        if connection.workers and connection.is_direct:
            known = dict.fromkeys([*self.configured, *self.regular, connection.receiver])
            self.regular = [name for name in known if name in self.announced] or self.announced

    def get_known_receivers(self) -> set[str]:
        return {*self.configured, *self.announced, *self.announced_while_idle}

    def select_next(self, failure_count: int) -> str:
        receiver, self.next_receiver = self.next_receiver or self.draw_untried(failure_count), ""
        self.untried = [name for name in self.untried if name != receiver]
        return receiver

    def record_success(self, receiver: str) -> None:
        self.silent.discard(receiver)
        self.untried = [name for name in self.regular if name != receiver]

    def draw_untried(self, failure_count: int) -> str:
        if not self.untried:
            self.untried = list(self.regular)
            reserve = sorted(self.get_known_receivers() - {*self.regular})
            # A firewall may hide these, so one failure of a load balancer does not lead to them.
            if reserve and failure_count > len(self.regular):
                return random.choice(reserve)
        # A fixed order would send all sites of a lost worker to the same other one.
        return random.choice(sorted({*self.untried} - self.silent) or self.untried)


class TallyClient:
    """Numbers one site's records in a new stream, and resends them until they are acknowledged.

    Threads send one at a time. A forked process gets a stream and a connection of its own.
    `credential_file` is read again for each connection; `tls_context` is used as it is.
    """

    def __init__(
        self,
        receivers: Sequence[str],
        site_id: int,
        tls_context: ssl.SSLContext | None = None,
        credential_file: str | os.PathLike[str] | None = None,
    ) -> None:
        self.rotation = ReceiverRotation(receivers)
        self.site_id = site_id
        self.credential_file = credential_file
        self.tls_context = create_tls_context(credential_file) if credential_file else tls_context
        self.timeout_seconds = INITIAL_TIMEOUT_SECONDS
        self.connection: Connection | None = None
        self.idle_connection: Connection | None = None
        self.cluster_id = ""  # That of the configured receiver that answered first.
        self.start_stream()
        LIVE_CLIENTS.add(self)

    def start_stream(self) -> None:
        """Replaces everything that a process must not share with its parent."""
        # Closing a reader takes its lock, which a thread of the parent may have held.
        INHERITED_CONNECTIONS.extend(filter(None, [self.connection, self.idle_connection]))
        self.connection = self.idle_connection = None
        self.lock = threading.Lock()
        self.sequence_lock = threading.Lock()
        self.send_records_lock = threading.Lock()
        self.unfinished_batches_by_thread: dict[int, NumberedBatch] = {}
        self.stream_id = secrets.randbits(62)  # Below the range of corrections.
        self.next_sequence = 0
        self.pending_sends: dict[int, tuple[int, float]] = {}
        self.acknowledged_record_count = self.refused_record_count = 0
        self.last_problem = ""
        self.process_id = os.getpid()
        self.last_send_time = time.monotonic()
        self.refresh_thread: threading.Thread | None = None

    def get_status(self) -> Status:
        """Returns the backlog and the refusals. Any thread may call it during a send."""
        sends, now = list(self.pending_sends.values()), time.monotonic()
        return Status(
            sum(record_count for record_count, _ in sends),
            max((now - start_time for _, start_time in sends), default=0),
            self.acknowledged_record_count,
            self.refused_record_count,
            self.last_problem,
        )

    def assign_ids(self, records: Iterable[Mapping[str, Any]]) -> NumberedBatch:
        """Copies new records, and gives them the next sequences. Each call declares new usage."""
        self.detect_fork()
        return self.create_batch(copy_records(records))

    def create_batch(self, copies: tuple[Mapping[str, Any], ...]) -> NumberedBatch:
        with self.sequence_lock:
            batch = NumberedBatch(self.site_id, self.stream_id, self.next_sequence, copies)
            self.next_sequence += len(copies)
        return batch

    def detect_fork(self) -> None:
        if self.process_id != os.getpid():  # A fork from C code runs no Python hook.
            self.start_stream()

    def send_records(self, records: Iterable[Mapping[str, Any]]) -> None:
        """Calls `assign_ids` and `send_batch`.

        After an interrupt, or a RefusedError with an `unfinished_batch`, it raises
        UnfinishedSendError on this thread until that batch is sent.
        """
        self.detect_fork()
        thread_id = threading.get_ident()
        if unfinished_batch := self.unfinished_batches_by_thread.get(thread_id):
            raise UnfinishedSendError(unfinished_batch)
        copies = copy_records(records)
        batch = None
        try:
            # The lock keeps other threads from taking the sequences after those of a failed send.
            with self.track_pending_send(len(copies)), self.send_records_lock:
                batch = self.create_batch(copies)
                try:
                    self.send_batch(batch)
                except BaseException as error:
                    if excludes_storage(error) and not batch.may_be_stored:
                        self.release_sequences(batch)
                    raise
        except BaseException as error:
            if not excludes_storage(error):
                # `batch` is None if a signal has interrupted the wait for the lock.
                self.unfinished_batches_by_thread[thread_id] = batch or self.create_batch(copies)
            raise

    def release_sequences(self, batch: NumberedBatch) -> None:
        """Makes the sequences of `batch` the next ones, unless later ones are assigned."""
        with self.sequence_lock:
            if self.next_sequence == batch.first_sequence + len(batch.records):
                self.next_sequence = batch.first_sequence

    @contextlib.contextmanager
    def track_pending_send(self, record_count: int) -> Iterator[None]:
        self.pending_sends.setdefault(threading.get_ident(), (record_count, time.monotonic()))
        try:
            yield
        finally:
            self.pending_sends.pop(threading.get_ident(), None)

    def send_batch(self, batch: NumberedBatch) -> None:
        """Returns once the records are durable, however long the cluster is unavailable.

        Repeating the call, as after an interrupt, is safe.
        """
        self.detect_fork()
        try:
            with self.track_pending_send(len(batch.records)), self.lock:
                if not self.refresh_thread:
                    self.refresh_thread = threading.Thread(
                        target=run_refresh_loop, args=(weakref.ref(self),), daemon=True
                    )
                    self.refresh_thread.start()
                if batch.records:
                    self.send_frame(batch)
                self.last_send_time = time.monotonic()
        except (RefusedError, ValueError) as error:
            if excludes_storage(error):
                self.mark_finished(batch)
            raise
        self.mark_finished(batch)

    def mark_finished(self, batch: NumberedBatch) -> None:
        for thread_id, unfinished_batch in self.unfinished_batches_by_thread.copy().items():
            if unfinished_batch is batch:
                self.unfinished_batches_by_thread.pop(thread_id, None)

    def refresh_workers(self) -> None:
        """Listens for changes of the workers, which may all be replaced between two sends."""
        if self.pending_sends or time.monotonic() - self.last_send_time < WORKER_REFRESH_SECONDS:
            return
        with contextlib.suppress(OSError, RefusedError):
            receiver = random.choice(sorted(self.rotation.get_known_receivers()))
            connection = self.open_connection(receiver, 0, is_refresh=True)
            with contextlib.closing(connection):
                connection.socket.settimeout(MAX_TIMEOUT_SECONDS)
                while connection.read_answer(awaits_workers=True)[0] == WORKER_LIST:
                    self.rotation.announced_while_idle = connection.workers

    def send_frame(self, batch: NumberedBatch) -> None:
        site_id, stream_id, first_sequence, records = batch
        header = struct.pack(
            "<BQQQQI", DATA_FRAME, 1, site_id, stream_id, first_sequence, len(records)
        )
        for failure_count in itertools.count():
            may_be_stored = batch.may_be_stored
            # Put back only after an answer, so that no later frame reads this one's.
            connection, self.connection = self.connection, None
            receiver = (
                connection.receiver if connection else self.rotation.select_next(failure_count)
            )
            try:
                connection = connection or self.open_connection(receiver, failure_count)
                content = header + encode_body(connection.fields, records)
                check_message_size(content)
                batch.may_be_stored = True
                self.await_acknowledgement(connection, content)
                self.connection = connection
                self.rotation.record_success(receiver)
                self.acknowledged_record_count += len(records)
                return
            except RefusedError as refusal:
                batch.may_be_stored = may_be_stored
                # Every worker refuses an invalid frame, but a credential can change.
                if may_be_stored and refusal.code != INVALID_FRAME_CODE:
                    refusal.unfinished_batch = batch
                else:
                    self.refused_record_count += len(records)
                self.last_problem = f"{receiver}: {refusal}"
                raise
            except (OSError, ValueError) as error:
                # After an attempt without an answer, the records may be stored.
                if not isinstance(error, OSError) and not batch.may_be_stored:
                    raise
                problem = error if isinstance(error, OSError) else ConnectionError(error)
                if problem is error:
                    raise_if_from_signal_handler(problem)
                self.last_problem = f"{receiver}: {describe_problem(problem)}"
                print(f"resending: {self.last_problem}", file=sys.stderr)
                delay_seconds = random.uniform(0, min(1, 0.05 * failure_count))
                if isinstance(problem, TimeoutError):
                    self.rotation.silent.add(receiver)
                if isinstance(problem, RetryLaterError):
                    self.rotation.next_receiver = problem.next_receiver
                    delay_seconds = max(delay_seconds, problem.delay_seconds)
                    self.connection = connection if problem.keeps_connection else None
                time.sleep(delay_seconds)
            finally:
                if connection:
                    self.rotation.record_workers(connection)
                if connection and not self.connection:
                    connection.close()

    def open_connection(
        self, receiver: str, failure_count: int, is_refresh: bool = False
    ) -> Connection:
        fork_lock: AbstractContextManager[Any] = REFRESH_LOCK if is_refresh else NO_LOCK
        if self.credential_file:
            # The previous credential stays while the file is missing or half written.
            try:
                with fork_lock:
                    self.tls_context = create_tls_context(self.credential_file)
            except OSError as problem:
                raise_if_from_signal_handler(problem)
        connect_timeout_seconds = min(10, MIN_TIMEOUT_SECONDS * (1 + failure_count // 3))
        connection = Connection(receiver, connect_timeout_seconds, fork_lock)
        try:
            if is_refresh:
                self.idle_connection = connection
                connection.socket.settimeout(INITIAL_TIMEOUT_SECONDS)
                connection.start_session(self.tls_context)
            else:
                with self.apply_timeout(connection, INITIAL_TIMEOUT_SECONDS):
                    connection.start_session(self.tls_context)
            if not self.cluster_id and receiver in self.rotation.configured:
                self.cluster_id = connection.cluster_id
            elif connection.cluster_id != self.cluster_id:
                raise ConnectionError(
                    f"the worker has cluster_id={connection.cluster_id}, expected {self.cluster_id}"
                )
            return connection
        except BaseException:
            connection.close()
            raise

    def await_acknowledgement(self, connection: Connection, content: bytes) -> None:
        start_time = time.monotonic()
        with self.apply_timeout(connection, 3 * connection.commit_interval_seconds):
            connection.send_request(content, ACKNOWLEDGEMENT)
        latency_seconds = time.monotonic() - start_time
        self.timeout_seconds = max(
            MIN_TIMEOUT_SECONDS, 0.7 * self.timeout_seconds, 3 * latency_seconds
        )

    @contextlib.contextmanager
    def apply_timeout(self, connection: Connection, min_seconds: float) -> Iterator[None]:
        timeout_seconds = min(MAX_TIMEOUT_SECONDS, max(min_seconds, self.timeout_seconds))
        connection.socket.settimeout(timeout_seconds)
        try:
            yield
        except TimeoutError:
            self.timeout_seconds = 3 * timeout_seconds
            raise


LIVE_CLIENTS: weakref.WeakSet[TallyClient] = weakref.WeakSet()
INHERITED_CONNECTIONS: list[Connection] = []
# Keeps a fork from copying a lock that a refresh holds in the resolver or in OpenSSL.
REFRESH_LOCK = threading.Lock()


def run_refresh_loop(reference: weakref.ref[TallyClient]) -> None:
    while client := reference():
        client.refresh_workers()
        del client
        time.sleep(WORKER_REFRESH_SECONDS)


def start_new_streams() -> None:
    REFRESH_LOCK.release()
    for client in LIVE_CLIENTS:
        client.start_stream()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=REFRESH_LOCK.acquire,
        after_in_parent=REFRESH_LOCK.release,
        after_in_child=start_new_streams,
    )


def create_tls_context(credential_file: str | os.PathLike[str]) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=credential_file)
    context.load_cert_chain(credential_file)
    return context


def run_command() -> None:
    parser = argparse.ArgumentParser(description="Sends the JSON Lines on standard input.")
    parser.add_argument("receivers", nargs="+", metavar="HOST:PORT", help="workers' site addresses")
    parser.add_argument("--site-id", type=int, required=True)
    parser.add_argument("--credential", metavar="FILE", help="the site's PEM file, for TLS")
    arguments = parser.parse_args()
    client = TallyClient(
        arguments.receivers, arguments.site_id, credential_file=arguments.credential
    )
    records = (json.loads(line) for line in sys.stdin.buffer if line.strip())
    acknowledged_count = 0
    try:
        while frame := list(itertools.islice(records, FRAME_RECORDS)):
            client.send_records(frame)
            acknowledged_count += len(frame)
    except (RefusedError, ValueError) as error:
        sys.exit(f"error: {error}; only the first {acknowledged_count} records are acknowledged")
    print(f"{acknowledged_count} records acknowledged")


if __name__ == "__main__":
    run_command()
