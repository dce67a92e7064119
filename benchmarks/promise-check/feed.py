"""Sites that send over HTTP and record each request's outcome."""

import random
import threading
import time
from collections import Counter

from cluster import Response, send_request, wait_until
from history import (
    CSV_TYPE,
    JSON_LINES_TYPE,
    MAX_INT64,
    MAX_VOLUME_BYTES,
    History,
    Record,
    encode_csv,
    encode_json_lines,
)

SUBSCRIBER_COUNT = 2000
REQUEST_INTERVAL_S = 0.1
FIRST_EVENT_TIME = 1_767_225_600_000  # 2026-01-01T00:00:00Z
EVENT_TIME_SPAN_MILLIS = 50 * 86_400_000
OVERFLOW_SUBSCRIBER_ID = "999000000000000001"
OVERFLOW_RECORD_COUNT = 8200
# A conflicting record differs from its original in one field only.
CONFLICT_CHANGES = [
    ("event_time", lambda value: value + EVENT_TIME_SPAN_MILLIS),
    ("event_time", lambda value: value - 1),
    ("subscriber_id", lambda value: "0" + value),
    ("rating_group", lambda value: value + 1),
    ("uplink_bytes", lambda value: value + 1),
    ("downlink_bytes", lambda value: value + 2**32),
]


class Site:
    """One sender. Its records depend only on the seed; retries depend on timing too."""

    def __init__(self, history: History, worker_urls: list[str], seed: str):
        self.history = history
        self.worker_urls = worker_urls
        self.random = random.Random(seed)
        self.retry_random = random.Random(seed + "/retry")
        self.worker_url = self.random.choice(worker_urls)
        self.site_id = self.random.randint(0, MAX_INT64)
        self.status_counts: Counter = Counter()
        self.open_stream()

    def open_stream(self) -> None:
        self.stream_id = self.random.randint(0, MAX_INT64)
        self.next_sequence = self.random.choice([0, 1, 2**32 - 100, MAX_INT64 - 10**9])

    def create_record(self, **values) -> Record:
        # Skewed popularity. Ids that differ only in leading zeros are different subscribers.
        rank = int(SUBSCRIBER_COUNT * self.random.random() ** 3)
        record = Record(
            self.site_id,
            self.stream_id,
            self.next_sequence,
            "0" * (rank % 3) + str(1 + rank // 3),
            FIRST_EVENT_TIME + self.random.randrange(EVENT_TIME_SPAN_MILLIS),
            self.random.randrange(2),
            self.random.randrange(10**6),
            self.random.randrange(10**9),
        )
        self.next_sequence += 1
        return record._replace(**values)

    def post_body(self, body: bytes, content_type: str, expected_status: int) -> Response:
        response = send_request(self.worker_url + "/v1/records", body, content_type, timeout_s=3)
        self.status_counts[response.status] += 1
        if response.status not in (0, 503, expected_status):
            self.history.response_errors.append(f"POST: {response.status} {response.body[:200]}")
        if response.status == 503 and not response.headers.get("Retry-After", "").isdigit():
            self.history.response_errors.append("POST: 503 without an integer Retry-After")
        if response.status != expected_status:
            self.worker_url = self.retry_random.choice(self.worker_urls)
        return response

    def post_records(self, records: list[Record]) -> bool:
        """Makes one attempt, and returns whether it was acknowledged."""
        encode, content_type = self.retry_random.choice(
            [(encode_csv, CSV_TYPE), (encode_json_lines, JSON_LINES_TYPE)]
        )
        history = self.history
        send_time = time.monotonic()
        for record in records:
            history.first_send_times.setdefault(record.get_id(), send_time)
        history.attempt_counts.update(records)
        response = self.post_body(encode(records), content_type, 200)
        if response.status == 200:
            history.acknowledged_counts.update(records)
        if response.status == 200 and response.parse_object() != {"acknowledged": len(records)}:
            self.history.response_errors.append(f"POST of {len(records)} records: {response.body}")
        return response.status == 200

    def deliver_records(self, records: list[Record], is_retried: bool = True) -> None:
        """Sends the records. After a failed attempt, the retries have other request boundaries."""
        self.history.sent_records.update((record.get_id(), record) for record in records)
        if not self.post_records(records):
            if not is_retried:
                return
            split_index = self.retry_random.randrange(len(records))
            for part in filter(None, (records[split_index:], records[:split_index])):
                wait_until("an acknowledgement", lambda part=part: self.post_records(part))
        self.history.acknowledged_ids.update(record.get_id() for record in records)

    def deliver_conflicts(self, originals: list[Record]) -> None:
        """Reuses the ids of originals, which must be visible. Every second record is equal."""
        records = list(originals)
        for index in range(0, len(records), 2):
            name, change_value = CONFLICT_CHANGES[index // 2 % len(CONFLICT_CHANGES)]
            value = change_value(getattr(records[index], name))
            records[index] = records[index]._replace(**{name: value})
            self.history.conflicting_records.add(records[index])
        wait_until("an acknowledgement", lambda: self.post_records(records))

    def send_malformed_request(self) -> None:
        """Sends valid records before an invalid line. Their ids are not registered as sent."""
        records = [Record(self.site_id, 0, index, "1", 0, 0, 1, 1) for index in range(5)]
        self.post_body(encode_csv(records) + b"1,1,1,1,0,0,invalid,1\n", CSV_TYPE, 400)

    def send_traffic(self, records_per_request: int, stop_event: threading.Event) -> None:
        earlier_records: list[Record] = []
        delayed_records: list[Record] = []
        while not stop_event.is_set():
            start_time = time.monotonic()
            record_count = self.random.randint(1, 2 * records_per_request)
            records = [self.create_record() for _ in range(record_count)]
            if self.random.random() < 0.05:
                name = self.random.choice(["uplink_bytes", "downlink_bytes"])
                volume = self.random.choice([MAX_VOLUME_BYTES, MAX_VOLUME_BYTES + 1, MAX_INT64])
                records.append(self.create_record(**{name: volume}))
            # Most records are acknowledged once only, so that a resend cannot mask a loss.
            choice = self.random.random()
            if choice < 0.10 and earlier_records:
                self.worker_url = self.random.choice(self.worker_urls)
                first_index = self.random.randrange(len(earlier_records))
                resends = earlier_records[first_index : first_index + record_count]
                self.deliver_records(resends + records[: record_count // 2] + resends[:2])
            elif choice < 0.12:
                self.send_malformed_request()
            elif choice < 0.13:
                self.open_stream()
            elif choice < 0.18:
                records, delayed_records = delayed_records + records[:1], records[1:]
            self.deliver_records(records, is_retried=self.random.random() < 0.9)
            earlier_records += records
            stop_event.wait(start_time + REQUEST_INTERVAL_S - time.monotonic())

    def send_overflow(self, stop_event: threading.Event) -> None:
        """Takes one total past 2^63-1, over several batches."""
        for _ in range(OVERFLOW_RECORD_COUNT // 200):
            values = {
                "subscriber_id": OVERFLOW_SUBSCRIBER_ID,
                "event_time": FIRST_EVENT_TIME,
                "rating_group": 0,
                "uplink_bytes": MAX_VOLUME_BYTES,
            }
            records = [self.create_record(**values) for _ in range(200)]
            self.deliver_records(records + [self.create_record()])
            stop_event.wait(0.5)
