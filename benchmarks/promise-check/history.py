"""Everything that clients sent and received. Times come from time.monotonic()."""

import csv
import io
import json
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from typing import NamedTuple

MAX_INT64 = 2**63 - 1
MAX_VOLUME_BYTES = 2**50
EVENT_UPLINK_DIVISOR = 64
JSON_LINES_TYPE = "application/x-ndjson"
CSV_TYPE = "text/csv"
CONFLICT_REASON = "sequence_conflict"
UNVERIFIED_REASON = "unverified_duplicate"
USED_ID_REASONS = (CONFLICT_REASON, UNVERIFIED_REASON)
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)

RecordId = tuple[int, int, int]


class Record(NamedTuple):
    site_id: int
    stream_id: int
    sequence: int
    subscriber_id: str
    event_time: int
    rating_group: int
    uplink_bytes: int
    downlink_bytes: int

    def get_id(self) -> RecordId:
        return self[:3]


def parse_record(row: dict) -> Record:
    """Converts a row of the reject output."""
    event_time = datetime.fromisoformat(row["event_time"].replace("Z", "+00:00"))
    record = Record(*(row[name] for name in Record._fields))
    return record._replace(event_time=(event_time - UNIX_EPOCH) // timedelta(milliseconds=1))


def parse_open_reject(row: dict) -> tuple[Record, str, RecordId]:
    """Converts a row of /v1/rejects, in which an integer beyond 2^53 is a string."""
    integer_names = set(Record._fields) - {"subscriber_id", "event_time"}
    exported = parse_record(row | {name: int(row[name]) for name in integer_names})
    record = exported._replace(
        stream_id=int(row["rejected_stream_id"]), sequence=int(row["rejected_sequence"])
    )
    return record, row["reason"], exported.get_id()


def encode_json_lines(records: list[Record]) -> bytes:
    return "".join(json.dumps(record._asdict()) + "\n" for record in records).encode()


def encode_csv(records: list[Record]) -> bytes:
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows([Record._fields, *records])
    return text.getvalue().encode()


def get_record_key(job: str, record: Record) -> tuple:
    if job == "usage-totals":
        return (record.subscriber_id,)
    event_time = UNIX_EPOCH + timedelta(milliseconds=record.event_time)
    return record.subscriber_id, event_time.strftime("%Y-%m-01"), record.rating_group


def parse_totals(job: str, rows: list[dict]) -> list[tuple[tuple, tuple]]:
    """Returns sorted (key, totals) pairs. A repeated key stays repeated."""
    key_names = ["subscriber_id"]
    if job == "period-totals":
        key_names += ["billing_period", "rating_group"]
    return sorted(
        (
            tuple(row[name] for name in key_names),
            (row["uplink_bytes"], row["downlink_bytes"], row["record_count"]),
        )
        for row in rows
    )


class VisibilityRead(NamedTuple):
    """A response which implies min_batch <= visible batch <= max_batch during the request."""

    start_time: float
    end_time: float
    url: str
    min_batch: int
    max_batch: int


class TotalsRead(NamedTuple):
    """A scan of all keys, or a lookup if subscriber_id is not None."""

    batch: int
    subscriber_id: str | None
    row_count: int
    digest: int


class Event(NamedTuple):
    batch: int
    partition: int
    index: int
    subscriber_id: str
    downlink_bytes: int


@dataclass
class History:
    job: str
    partition_count: int
    sent_records: dict[RecordId, Record] = field(default_factory=dict)
    acknowledged_ids: set[RecordId] = field(default_factory=set)
    # Acknowledged records whose id belongs to an earlier, different record.
    conflicting_records: set[Record] = field(default_factory=set)
    # The copies of each record in all requests, and in the acknowledged ones.
    attempt_counts: Counter[Record] = field(default_factory=Counter)
    acknowledged_counts: Counter[Record] = field(default_factory=Counter)
    first_send_times: dict[RecordId, float] = field(default_factory=dict)
    # The name of a worker, when its disk was damaged, and whether by corruption.
    worker_damages: list[tuple[str, float, bool]] = field(default_factory=list)
    visibility_reads: list[VisibilityRead] = field(default_factory=list)
    totals_reads: list[TotalsRead] = field(default_factory=list)
    # Every distinct answer for each batch.
    manifests: dict[int, list[dict]] = field(default_factory=dict)
    changed_rows: dict[int, list[list]] = field(default_factory=dict)
    rejects: dict[int, list[list[tuple[Record, str]]]] = field(default_factory=dict)
    # The final answer of /v1/rejects: each record under its own id, its reason and its exported id.
    open_rejects: set[tuple[Record, str, RecordId]] | None = None
    # Row history up to this batch may answer 410, because a shard's disk was damaged after it.
    last_lost_batch: int = 0
    # What each reader of EventTotalsJob's events received, in order.
    event_streams: list[list[Event]] = field(default_factory=list)
    # The ids that were given to `records reverse`, and the id, batch and sign of `records get`.
    reversed_ids: set[RecordId] = field(default_factory=set)
    itemized_rows: list[tuple[RecordId, int, int]] = field(default_factory=list)
    # Responses that violate the interface by themselves.
    response_errors: list[str] = field(default_factory=list)
