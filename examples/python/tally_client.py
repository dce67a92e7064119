#!/usr/bin/env python3
"""A client of the site protocol (docs/protocol.md), with one frame in flight.

As a program, it sends the JSON Lines on standard input as new records of one site:

    python3 tally_client.py --site-id 17 127.0.0.1:7410 127.0.0.1:7413 < records.jsonl
"""

from __future__ import annotations

import argparse
import io
import itertools
import json
import random
import secrets
import socket
import ssl
import struct
import sys
import time
from collections.abc import Mapping, Sequence
from datetime import date, datetime, timedelta, timezone
from typing import Any, NamedTuple

HELLO, WELCOME, DATA_FRAME, ACKNOWLEDGEMENT, RETRY_LATER, REFUSAL = range(1, 7)
INTEGER, TIMESTAMP, DATE, DIGITS, STRING = range(1, 6)
PROTOCOL_VERSION = 1
PROTOCOL_ERROR_CODE = 2
MAX_MESSAGE_BYTES = 4 << 20
FRAME_RECORDS = 1000
ANSWER_TIMEOUT_SECONDS = 3
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


class RefusedError(Exception):
    """The cluster refused the request, and would refuse it again."""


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
        raise ConnectionError(f"received {len(data)} bytes, expected {size}")
    return struct.unpack("<" + layout, data)


def read_text(stream: io.BufferedIOBase) -> str:
    (length,) = read_values(stream, "I")
    return stream.read(length).decode()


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


class Connection:
    """A connection to one worker, after the hello and the welcome."""

    def __init__(self, receiver: str, tls_context: ssl.SSLContext | None) -> None:
        host, port = receiver.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), ANSWER_TIMEOUT_SECONDS)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self.reader = self.socket.makefile("rb")
        self.fields: list[Field] = []

    def read_welcome(self) -> None:
        welcome = self.send_request(struct.pack("<B4sI", HELLO, b"TLLY", PROTOCOL_VERSION))
        *_, field_count = read_values(welcome, "IIIII")
        for _ in range(field_count):
            self.fields.append(Field(read_text(welcome), *read_values(welcome, "B?qq")))

    def send_request(self, content: bytes) -> io.BytesIO:
        """Returns the fields of a welcome or an acknowledgement. An OSError asks for a resend."""
        if len(content) + 4 > MAX_MESSAGE_BYTES:
            raise ValueError(f"message size={len(content) + 4} exceeds {MAX_MESSAGE_BYTES}")
        self.socket.sendall(struct.pack("<I", len(content) + 4) + content + compute_crc32c(content))
        (length,) = read_values(self.reader, "I")
        if not 5 <= length <= MAX_MESSAGE_BYTES:
            raise ConnectionError(f"answer length={length} is invalid")
        data, checksum = read_values(self.reader, f"{length - 4}s4s")
        if checksum != compute_crc32c(data):
            raise ConnectionError("the answer has a wrong checksum")
        answer = io.BytesIO(data[1:])
        if data[0] == RETRY_LATER:
            _, delay_millis, switch_receiver = read_values(answer, "QI?")
            _preferred_receiver, reason = read_text(answer), read_text(answer)
            time.sleep(0 if switch_receiver else min(delay_millis / 1000, 10))
            raise ConnectionError(reason)
        if data[0] == REFUSAL:
            _, code = read_values(answer, "QB")
            error_type = ConnectionError if code == PROTOCOL_ERROR_CODE else RefusedError
            raise error_type(read_text(answer))
        return answer

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


class TallyClient:
    """Numbers one site's records in a new stream, and resends them until they are acknowledged."""

    def __init__(
        self, receivers: Sequence[str], site_id: int, tls_context: ssl.SSLContext | None = None
    ) -> None:
        self.receivers = itertools.cycle(receivers)
        self.site_id = site_id
        self.tls_context = tls_context
        self.stream_id = secrets.randbits(63)
        self.next_sequence = 0
        self.connection: Connection | None = None

    def send_records(self, records: Sequence[Mapping[str, Any]]) -> None:
        """Returns once the records are durable, however long the cluster is unavailable."""
        # Taken first, so that an interrupted call cannot leave its ids to other records.
        first_sequence = self.next_sequence
        self.next_sequence += len(records)
        header = struct.pack(
            "<BQQQQI", DATA_FRAME, 1, self.site_id, self.stream_id, first_sequence, len(records)
        )
        for failure_count in itertools.count():
            try:
                # Put back only after an answer, so that no later frame reads this one's.
                connection, self.connection = self.connection, None
                if connection is None:
                    connection = Connection(next(self.receivers), self.tls_context)
                    connection.read_welcome()
                connection.send_request(header + encode_body(connection.fields, records))
                self.connection = connection
                return
            except OSError as problem:
                print(f"resending: {problem}", file=sys.stderr)
                time.sleep(random.uniform(0, min(1, 0.05 * failure_count)))
            finally:
                if connection and not self.connection:
                    connection.close()


def run_command() -> None:
    parser = argparse.ArgumentParser(description="Sends the JSON Lines on standard input.")
    parser.add_argument("receivers", nargs="+", metavar="HOST:PORT", help="workers' site addresses")
    parser.add_argument("--site-id", type=int, required=True)
    parser.add_argument("--credential", metavar="FILE", help="the site's PEM file, for TLS")
    arguments = parser.parse_args()
    tls_context = None
    if arguments.credential:
        tls_context = ssl.create_default_context(cafile=arguments.credential)
        tls_context.load_cert_chain(arguments.credential)
    client = TallyClient(arguments.receivers, arguments.site_id, tls_context)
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
