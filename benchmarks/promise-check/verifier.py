"""Checks a history against the promises. Each violation starts with the promise's name."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from history import (
    CONFLICT_REASON,
    EVENT_UPLINK_DIVISOR,
    MAX_INT64,
    MAX_VOLUME_BYTES,
    UNVERIFIED_REASON,
    USED_ID_REASONS,
    History,
    Record,
    RecordId,
    get_record_key,
)

# Retained blocks are not scrubbed, so the third copy can be lost before two damaged ones are read.
MIN_CORRUPTED_COPY_COUNT = 2
RETAINED_COPY_COUNT = 3


def list_manifest_ids(manifest: dict) -> list[RecordId]:
    return [
        (run["site_id"], run["stream_id"], run["first_sequence"] + offset)
        for run in manifest["runs"]
        for offset in range(run["count"])
    ]


def check_monotonic_reads(history: History) -> Iterator[str]:
    """No read may show less than a read of any shard that ended before it started."""
    finished_reads = sorted(history.visibility_reads, key=lambda read: read.end_time)
    finished_count = 0
    highest_read = None
    for read in sorted(history.visibility_reads):
        while finished_reads[finished_count].end_time < read.start_time:
            finished_read = finished_reads[finished_count]
            if highest_read is None or finished_read.min_batch > highest_read.min_batch:
                highest_read = finished_read
            finished_count += 1
        if highest_read and read.max_batch < highest_read.min_batch:
            yield f"monotonic: {read} follows {highest_read}"


def check_immutable_batches(history: History) -> Iterator[str]:
    for name in ("manifests", "changed_rows", "rejects"):
        for batch, versions in getattr(history, name).items():
            if len(versions) > 1:
                first, second = versions[:2]
                if name == "manifests":
                    first, second = first.items(), second.items()
                difference = next((pair for pair in zip(first, second) if pair[0] != pair[1]), None)
                yield f"immutable: {name} of batch={batch} changed: {difference}"


def list_rejects(history: History) -> list[tuple[Record, str]]:
    return [reject for versions in history.rejects.values() for reject in versions[0]]


def check_used_ids(history: History) -> Iterator[str]:
    """Each stored copy of a record with a used id has exactly one outcome, and the right one."""
    outcome_counts: Counter[Record] = Counter()
    for record, reason in list_rejects(history):
        if reason not in USED_ID_REASONS:
            continue
        outcome_counts[record] += 1
        if reason == CONFLICT_REASON and record not in history.conflicting_records:
            yield f"conflict: the resend {record} was reported as a conflict"
    for record in history.conflicting_records:
        minimum = max(1, history.acknowledged_counts[record])
        if not minimum <= outcome_counts[record] <= history.attempt_counts[record]:
            yield f"conflict: {record} reused an id and has {outcome_counts[record]} rejects"
    minimum, maximum = (
        sum(counts[record] - 1 for record in counts.keys() - history.conflicting_records)
        for counts in (history.acknowledged_counts, history.attempt_counts)
    )
    actual = sum(versions[0]["duplicate_count"] for versions in history.manifests.values())
    actual += sum(outcome_counts[r] for r in outcome_counts.keys() - history.conflicting_records)
    if not minimum <= actual <= maximum:
        yield f"duplicate: {actual} resends have an outcome, expected {minimum} to {maximum}"


def check_unverified_resends(history: History) -> Iterator[str]:
    """A comparison may be skipped only if every retained copy may have been lost by then."""
    for batch, versions in history.rejects.items():
        records = [record for record, reason in versions[0] if reason == UNVERIFIED_REASON]
        if not records:
            continue
        visible_time = min(r.end_time for r in history.visibility_reads if r.min_batch >= batch)
        for record in records:
            send_time = history.first_send_times.get(record.get_id(), visible_time)
            damages = [
                (name, is_corruption)
                for name, time, is_corruption in history.worker_damages
                if send_time < time < visible_time
            ]
            names = {name for name, _ in damages}
            corrupted_names = {name for name, is_corruption in damages if is_corruption}
            if len(names) < RETAINED_COPY_COUNT or len(corrupted_names) < MIN_CORRUPTED_COPY_COUNT:
                yield f"unverified: batch={batch} skipped {record}; damaged workers={sorted(names)}"


def check_open_rejects(history: History) -> Iterator[str]:
    """No client corrects a reject, so all are open. Only an unbilled id gets a correction id."""
    if history.open_rejects is None:
        return
    listed_records = {record for record, _, _ in history.open_rejects}
    for record in listed_records ^ {record for record, _ in list_rejects(history)}:
        yield f"open: {record} is in only one of /v1/rejects and the batches' rejects"
    for record, reason, exported_id in history.open_rejects:
        if (exported_id == record.get_id()) != (reason in USED_ID_REASONS):
            yield f"open: {record} with reason={reason} is exported with id={exported_id}"


class LedgerModel:
    """Applies the manifests in order to the records that were sent."""

    def __init__(self, history: History):
        self.history = history
        self.totals: dict[tuple, tuple] = {}
        self.batches_by_id: dict[RecordId, int] = {}
        self.events: Counter[tuple[int, str, int]] = Counter()

    def check_manifest(self, batch: int, manifest: dict, reasons: list[str]) -> Iterator[str]:
        expected = {
            "batch": batch,
            "record_count": sum(run["count"] for run in manifest["runs"]),
            "rejected_count": sum(reason not in USED_ID_REASONS for reason in reasons),
            "conflict_count": sum(reason in USED_ID_REASONS for reason in reasons),
        }
        actual = {name: manifest[name] for name in expected}
        if actual != expected:
            yield f"manifest: actual={actual}, expected={expected}"
        partitions = sorted(entry["partition"] for entry in manifest["partitions"])
        if partitions != list(range(self.history.partition_count)):
            yield f"atomic: batch={batch} does not list each partition once"

    def apply_batch(self, batch: int) -> Iterator[str]:
        history = self.history
        manifest = history.manifests[batch][0]
        rejects = history.rejects[batch][0]
        yield from self.check_manifest(batch, manifest, [reason for _, reason in rejects])
        rejects = [reject for reject in rejects if reject[1] not in USED_ID_REASONS]
        reasons = dict(rejects)
        if len(reasons) != len(rejects):
            yield f"rejects: batch={batch} lists a record twice"
        changed_totals = {}
        overflowed_records = []
        for record_id in list_manifest_ids(manifest):
            if record_id in self.batches_by_id:
                yield f"once: id={record_id} is in batches {self.batches_by_id[record_id]}, {batch}"
            self.batches_by_id[record_id] = batch
            record = history.sent_records.get(record_id)
            if record is None:
                yield f"sent: id={record_id} in batch={batch} was refused or never sent"
                continue
            reason = reasons.pop(record, None)
            if max(record.uplink_bytes, record.downlink_bytes) > MAX_VOLUME_BYTES:
                if reason is None:
                    yield f"rejects: {record} is missing from the rejects of batch={batch}"
            elif reason is not None:
                overflowed_records.append(record)
            else:
                key = get_record_key(history.job, record)
                changed_totals[key] = self.totals[key] = self.add_record(record)
                if history.event_streams and record.uplink_bytes % EVENT_UPLINK_DIVISOR == 0:
                    self.events[batch, record.subscriber_id, record.downlink_bytes] += 1
        for record_id, row_batch, sign in history.itemized_rows:
            if (row_batch, sign) == (batch, -1):
                record = history.sent_records[record_id]
                key = get_record_key(history.job, record)
                changed_totals[key] = self.totals[key] = self.add_record(record, sign)
        for record in overflowed_records:
            if max(self.add_record(record)) <= MAX_INT64:
                yield f"rejects: batch={batch} rejected the billable {record}"
        for record in reasons:
            yield f"rejects: {record} is not a record of batch={batch}"
        if any(max(totals) > MAX_INT64 for totals in changed_totals.values()):
            yield f"rejects: batch={batch} billed a record that overflows a total"
        for rows in history.changed_rows.get(batch, []):
            if rows != sorted(changed_totals.items()):
                difference = sorted(set(rows) ^ set(changed_totals.items()))[:4]
                yield f"atomic: rows of batch={batch} differ from the model in {difference}"
        if sum(entry["row_count"] for entry in manifest["partitions"]) != len(changed_totals):
            yield f"manifest: row_count of batch={batch} does not sum to {len(changed_totals)}"

    def add_record(self, record: Record, sign: int = 1) -> tuple[int, int, int]:
        """Returns the totals of the record's key, as they would be with the record billed."""
        key = get_record_key(self.history.job, record)
        uplink_bytes, downlink_bytes, record_count = self.totals.get(key, (0, 0, 0))
        return (
            uplink_bytes + sign * record.uplink_bytes,
            downlink_bytes + sign * record.downlink_bytes,
            record_count + sign,
        )

    def check_events(self) -> Iterator[str]:
        for events in self.history.event_streams:
            for earlier, later in zip(events, events[1:]):
                if earlier[:3] >= later[:3]:
                    yield f"events: {later} follows {earlier}"
            actual = Counter((e.batch, e.subscriber_id, e.downlink_bytes) for e in events)
            if actual != self.events:
                missing, surplus = list(self.events - actual), list(actual - self.events)
                yield f"events: missing={missing[:3]} of {len(missing)}, surplus={surplus[:3]} of {len(surplus)}"
        if any(events != self.history.event_streams[0] for events in self.history.event_streams):
            yield "events: two readers received different events"

    def check_reversals(self) -> Iterator[str]:
        """apply_batch has subtracted each listed reversal, so the totals confirm its batch."""
        history = self.history
        listed_ids = sorted(record_id for record_id, _, sign in history.itemized_rows if sign == -1)
        if listed_ids != sorted(history.reversed_ids):
            yield f"reversal: listed_ids={listed_ids}, expected={sorted(history.reversed_ids)}"
        subscriber_ids = {history.sent_records[i].subscriber_id for i in history.reversed_ids}
        expected = sorted(
            (record_id, self.batches_by_id.get(record_id), 1)
            for record_id, record in history.sent_records.items()
            if record.subscriber_id in subscriber_ids
        )
        if (actual := sorted(row for row in history.itemized_rows if row[2] == 1)) != expected:
            yield f"itemized: rows differ from the billed records in {set(actual) ^ set(expected)}"

    def check_batches(self) -> Iterator[str]:
        history = self.history
        reads_by_batch = defaultdict(set)
        for read in history.totals_reads:
            reads_by_batch[read.batch].add(read)
        for batch in range(max(read.min_batch for read in history.visibility_reads) + 1):
            if batch > 0:
                if batch not in history.manifests or batch not in history.rejects:
                    yield f"prefix: batch={batch} is visible, but lacks its manifest or rejects"
                    return
                yield from self.apply_batch(batch)
            for read in reads_by_batch[batch]:
                rows = [r for r in self.totals.items() if read.subscriber_id in (None, r[0][0])]
                if (read.row_count, read.digest) != (len(rows), hash(frozenset(rows))):
                    yield f"prefix: {read} differs from the {len(rows)} rows of the model"
        if lost_ids := history.acknowledged_ids - self.batches_by_id.keys():
            yield f"saved: {len(lost_ids)} acknowledged records are in no batch: {min(lost_ids)}"
        yield from self.check_events()
        yield from self.check_reversals()


def find_violations(history: History) -> list[str]:
    return [
        *(f"response: {error}" for error in history.response_errors),
        *check_monotonic_reads(history),
        *check_immutable_batches(history),
        *LedgerModel(history).check_batches(),
        *check_used_ids(history),
        *check_unverified_resends(history),
        *check_open_rejects(history),
    ]
