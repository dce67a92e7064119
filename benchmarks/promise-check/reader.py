"""A reader of one ledger shard, which records every answer."""

import random
import threading
import time

from cluster import Response, send_request
from history import (
    MAX_INT64,
    Event,
    History,
    TotalsRead,
    VisibilityRead,
    parse_open_reject,
    parse_record,
    parse_totals,
)


def add_version(versions_by_batch: dict[int, list], batch: int, version) -> None:
    versions = versions_by_batch.setdefault(batch, [])
    if version not in versions:
        versions.append(version)


class ShardReader:
    def __init__(self, history: History, url: str, seed: str):
        self.history = history
        self.url = url
        self.random = random.Random(seed)
        self.visible_batch = 0
        self.next_batch = 1
        self.epoch = 0
        self.allows_truncation = True

    def read_path(self, path: str, batch: int | None = None) -> Response:
        """Sends a GET, and records the bounds that the response implies for the visible batch."""
        start_time = time.monotonic()
        response = send_request(self.url + path, timeout_s=5)
        end_time = time.monotonic()
        if response.status == 200 and batch is not None:
            bounds = (batch, MAX_INT64)
        elif response.status == 200 and path == "/v1/status":
            bounds = (response.parse_object()["visible_batch"],) * 2
        elif response.status == 200:
            bounds = (int(response.headers["Tally-Batch"]),) * 2
        elif response.status == 404 and batch is not None:
            bounds = (0, batch - 1)
        else:
            is_lost = path.endswith("/rows") and batch <= self.history.last_lost_batch
            is_truncated = response.status == 0 and response.body.startswith(b"IncompleteRead")
            is_allowed = response.status in (0, 503) or (response.status == 410 and is_lost)
            if not is_allowed or (is_truncated and not self.allows_truncation):
                message = f"GET {path}: {response.status} {response.body[:200]}"
                self.history.response_errors.append(message)
            return response
        read = VisibilityRead(start_time, end_time, self.url + path, *bounds)
        self.history.visibility_reads.append(read)
        return response

    def read_status(self) -> bool:
        response = self.read_path("/v1/status")
        if response.status == 200:
            status = response.parse_object()
            if status["rejected_writes"]["checksum_conflict"] or status["epoch"] < self.epoch:
                self.history.response_errors.append(f"status={status} after epoch={self.epoch}")
            self.visible_batch, self.epoch = status["visible_batch"], status["epoch"]
        return response.status == 200

    def read_batch(self, batch: int) -> bool:
        """Returns whether the manifest, rows and rejects each answered 200 or 410."""
        history = self.history
        manifest, rows, rejects = responses = [
            self.read_path(f"/v1/batches/{batch}{suffix}", batch)
            for suffix in ("", "/rows", "/rejects")
        ]
        if manifest.status == 200:
            add_version(history.manifests, batch, manifest.parse_object())
        if rows.status == 200:
            add_version(history.changed_rows, batch, parse_totals(history.job, rows.parse_lines()))
        if rejects.status == 200:
            records = sorted((parse_record(row), row["reason"]) for row in rejects.parse_lines())
            add_version(history.rejects, batch, records)
        return all(response.status in (200, 410) for response in responses)

    def read_totals(self, subscriber_id: str | None = None) -> bool:
        query = f"?subscriber_id={subscriber_id}" if subscriber_id else ""
        response = self.read_path("/v1/totals" + query)
        if response.status == 200:
            rows = parse_totals(self.history.job, response.parse_lines())
            batch = int(response.headers["Tally-Batch"])
            read = TotalsRead(batch, subscriber_id, len(rows), hash(frozenset(rows)))
            self.history.totals_reads.append(read)
        return response.status == 200

    def read_open_rejects(self) -> bool:
        response = self.read_path("/v1/rejects")
        if response.status == 200:
            self.history.open_rejects = set(map(parse_open_reject, response.parse_lines()))
        return response.status == 200

    def read_new_batches(self) -> bool:
        """Returns whether the reader has caught up with the visible batch."""
        if not self.read_status():
            return False
        while self.next_batch <= self.visible_batch and self.read_batch(self.next_batch):
            self.next_batch += 1
        return self.next_batch > self.visible_batch

    def follow_ledger(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.05):
            self.read_new_batches()
            choice = self.random.random()
            if choice < 0.1:
                self.read_totals()
            elif choice < 0.5:
                self.read_totals("0" * self.random.randrange(3) + str(self.random.randint(1, 20)))
            elif choice < 0.6:
                self.read_batch(self.random.randint(1, self.visible_batch + 1))
            else:
                self.read_path(f"/v1/batches/{self.next_batch}", self.next_batch)


class EventReader:
    """Follows one cursor, and sends each request to the next ledger node."""

    def __init__(self, history: History, urls: list[str]):
        self.history = history
        self.urls = urls
        self.request_count = 0
        self.cursor = ""
        self.events: list[Event] = []
        history.event_streams.append(self.events)

    def read_new_events(self) -> bool:
        """Reads one page, and returns whether it was the last visible one."""
        self.request_count += 1
        url = self.urls[self.request_count % len(self.urls)] + "/v1/events?output_name=samples"
        response = send_request(url + (f"&cursor={self.cursor}" if self.cursor else ""), timeout_s=5)
        if response.status != 200:
            if response.status not in (0, 503):
                self.history.response_errors.append(f"GET {url}: {response.status} {response.body[:200]}")
            return False
        names = ("event_batch", "event_partition", "event_index", "subscriber_id", "downlink_bytes")
        self.events += [Event(*(row[name] for name in names)) for row in response.parse_lines()]
        self.cursor = response.headers["Tally-Cursor"]
        return self.cursor.startswith(response.headers["Tally-Batch"] + "-")

    def follow_events(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.2):
            self.read_new_events()
