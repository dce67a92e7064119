"""Checks the HTTP interface as an outside tool uses it."""

import argparse
import signal
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster, Response, send_request, wait_until
from feed import Site
from history import (
    CSV_TYPE,
    JSON_LINES_TYPE,
    MAX_INT64,
    History,
    Record,
    encode_csv,
    encode_json_lines,
)
from interface import (
    REFUSED_RECORD,
    REFUSED_SUBSCRIBER_ID,
    expect_equal,
    expect_fragments,
    expect_totals,
    expect_types,
    list_csv_forms,
    list_invalid_inputs,
)

MAX_BODY_BYTES = 16 * 2**20
EVENT_TIME = 1_767_225_601_000


def post_body(cluster: Cluster, body, content_type: str | None = JSON_LINES_TYPE) -> Response:
    return send_request(cluster.list_urls("worker")[0] + "/v1/records", body, content_type, 30)


def expect_acknowledged(
    cluster: Cluster, description: str, body, record_count: int, content_type=JSON_LINES_TYPE
) -> Iterator[str]:
    response = post_body(cluster, body, content_type)
    actual = response.parse_object() if response.status == 200 else (response.status, response.body)
    yield from expect_equal(description, actual, {"acknowledged": record_count})


def expect_error(description: str, response: Response, status: int, fragments=()) -> Iterator[str]:
    if response.status != status:
        yield f"{description}: status={response.status}, expected={status}: {response.body[:200]}"
    else:
        yield from expect_fragments(description, response.parse_object()["error"], fragments)


def check_empty_ledger(cluster: Cluster) -> Iterator[str]:
    for url in cluster.list_urls("ledger"):
        status = send_request(url + "/v1/status").parse_object()
        yield from expect_types("status", status, {"visible_batch": int, "epoch": int})
        names = ("duplicate", "stale_epoch", "checksum_conflict")
        yield from expect_equal("status", status["rejected_writes"], dict.fromkeys(names, 0))
        response = send_request(url + "/v1/totals")
        actual = response.status, response.headers["Tally-Batch"], response.body
        yield from expect_equal("empty totals", actual, (200, "0", b""))
        for suffix in ("0", "1", "1/rows", "1/rejects", MAX_INT64):
            yield from expect_error(
                f"batch {suffix}", send_request(f"{url}/v1/batches/{suffix}"), 404
            )
    for url in cluster.list_urls("coordinator"):
        for path, content_type in [("/", "text/html"), ("/metrics", "text/plain")]:
            response = send_request(url + path)
            actual = response.status, response.headers.get_content_type()
            yield from expect_equal(f"coordinator {path}", actual, (200, content_type))


def check_refusals(cluster: Cluster) -> Iterator[str]:
    for content_type, body, fragments in list_invalid_inputs():
        yield from expect_error(
            f"400 {fragments}", post_body(cluster, body, content_type), 400, fragments
        )
    line = encode_json_lines([REFUSED_RECORD])
    for content_type in ("application/json", "text/plain", "application/xml", None):
        yield from expect_error(f"415 {content_type}", post_body(cluster, line, content_type), 415)
    yield from expect_error("415 large", post_body(cluster, line * 50_000, "text/plain"), 415)
    for size in (MAX_BODY_BYTES + 1, 20 * 2**20, 64 * 2**20):
        body = line.ljust(size, b"\n")
        yield from expect_error(f"413 {size}", post_body(cluster, body), 413)
        yield from expect_error(f"413 chunked {size}", post_body(cluster, iter([body])), 413)


def check_accepted_input(cluster: Cluster) -> Iterator[str]:
    forms = list(list_csv_forms(site_id=1))
    for name, _, body in forms:
        yield from expect_acknowledged(cluster, f"CSV {name}", body, 2, "Text/CSV; charset=utf-8")
    for name, subscriber_id, _ in forms:
        yield from expect_totals(cluster, f"CSV {name}", subscriber_id, (30, 300, 2))

    event_times = [978_307_200_000, "1767225600000", "2026-01-01T00:00Z"]
    event_times += ["2026-01-01T01:00:00+01:00", "2026-01-01 00:00:00 UTC", "2016-12-31T23:59:60Z"]
    event_times += ["2026-01-01T00:00:00.123456789-05:30", "2026-01-01T00:00:00+0100"]
    event_times += ["2026-01-01T00:00:00+01", "20260101T000000Z"]
    for index, event_time in enumerate(event_times):
        body = encode_json_lines([Record(2, index, 0, 42, event_time, 2**31 - 1, 1, 2)])
        yield from expect_acknowledged(cluster, f"event_time {event_time}", body, 1)
    subscriber_ids = ["0", "00", "042", "0" * 18, "9" * 18]
    records = [
        Record(MAX_INT64, MAX_INT64, MAX_INT64 - index, subscriber_id, EVENT_TIME, 0, index, 2**50)
        for index, subscriber_id in enumerate(subscriber_ids)
    ]
    for description, body in [
        ("maximum ids", encode_json_lines(records)),
        ("CRLF JSON Lines", encode_json_lines(records).replace(b"\n", b"\r\n").rstrip()),
        ("chunked", iter(encode_json_lines(records).splitlines(keepends=True))),
    ]:
        yield from expect_acknowledged(cluster, description, body, len(records))
    yield from expect_acknowledged(cluster, "empty body", b"", 0)
    yield from expect_acknowledged(cluster, "header only", encode_csv([]), 0, CSV_TYPE)
    # Each record is its own run, in the largest body that is allowed.
    records = [
        Record(index % 9000, 99, index, "3", EVENT_TIME, 0, 1, 1) for index in range(450_000)
    ]
    body = encode_csv(records).ljust(MAX_BODY_BYTES, b"\n")
    yield from expect_acknowledged(cluster, "16 MiB", body, len(records), CSV_TYPE)
    yield from expect_totals(cluster, "16 MiB", "3", (len(records),) * 3)
    count = len(event_times)
    yield from expect_totals(cluster, "integer subscriber_id", "42", (count, 2 * count, count))
    for index, subscriber_id in enumerate(subscriber_ids):
        yield from expect_totals(cluster, "leading zeros", subscriber_id, (index, 2**50, 1))
    response = cluster.read_ledger(f"/v1/totals?subscriber_id={REFUSED_SUBSCRIBER_ID}")
    yield from expect_equal("refused records", (response.status, response.body), (200, b""))


def check_batch_details(cluster: Cluster) -> Iterator[str]:
    first_batch = cluster.read_ledger("/v1/status").parse_object()["visible_batch"] + 1
    records = [
        Record(4, 4, 7, "04", EVENT_TIME, 5, 1, 2),
        Record(4, 4, 8, "04", EVENT_TIME, 5, 2**50 + 1, 2),
        Record(4, 4, 9, "04", EVENT_TIME, 5, 1, 2),
    ]
    for body in (encode_json_lines(records), encode_json_lines(records[:2])):
        yield from expect_acknowledged(cluster, "resend", body, body.count(b"\n"))
    yield from expect_totals(cluster, "neighbours of a reject", "04", (2, 4, 2))
    yield from expect_acknowledged(
        cluster, "marker", encode_json_lines([Record(4, 5, 0, "05", EVENT_TIME, 0, 0, 0)]), 1
    )
    yield from expect_totals(cluster, "marker", "05", (0, 0, 1))
    cluster.wait_for_outcomes(timeout_s=20)
    last_batch = cluster.read_ledger("/v1/status").parse_object()["visible_batch"]
    paths = [f"/v1/batches/{batch}" for batch in range(first_batch, last_batch + 1)]
    manifests = [cluster.read_ledger(path, shard_index=1).parse_object() for path in paths]
    for name, expected in [("record_count", 4), ("duplicate_count", 2), ("rejected_count", 1)]:
        yield from expect_equal(name, sum(manifest[name] for manifest in manifests), expected)
    run_types = dict.fromkeys(["site_id", "stream_id", "first_sequence", "count"], int)
    partition_types = dict.fromkeys(["partition", "epoch", "attempt", "row_count"], int)
    for manifest in manifests:
        yield from expect_equal("default partition count", len(manifest["partitions"]), 1000)
        yield from expect_types("partitions", manifest["partitions"][0], partition_types)
        for run in manifest["runs"]:
            yield from expect_types("runs", run, run_types)
    rejects = [
        row for path in paths for row in cluster.read_ledger(path + "/rejects").parse_lines()
    ]
    expected = records[1]._replace(event_time="2026-01-01T00:00:01Z")._asdict()
    yield from expect_equal("rejects", rejects, [expected | {"reason": "volume_too_large"}])


def check_reused_ids(cluster: Cluster) -> Iterator[str]:
    """A site restarts its sequence. One request with the records of both runs is refused."""
    first_batch = cluster.read_ledger("/v1/status").parse_object()["visible_batch"] + 1
    records = [Record(6, 6, index, "61", EVENT_TIME, 0, 1, 1) for index in range(10)]
    records += [Record(6, 6, index, "62", EVENT_TIME, 0, 1, 1) for index in range(15)]
    response = post_body(cluster, encode_json_lines(records))
    yield from expect_error("reused ids", response, 400, ["line 1", "line 11", "subscriber_id"])
    yield from expect_acknowledged(cluster, "first run", encode_json_lines(records[:10]), 10)
    yield from expect_totals(cluster, "before the restart", "61", (10, 10, 10))
    yield from expect_acknowledged(cluster, "second run", encode_json_lines(records[10:]), 15)
    yield from expect_totals(cluster, "after the restart", "62", (5, 5, 5))
    cluster.wait_for_outcomes(timeout_s=20)
    actual = [
        (row["sequence"], row["reason"])
        for batch in range(first_batch, cluster.get_status()["visible_batch"] + 1)
        for row in cluster.read_ledger(f"/v1/batches/{batch}/rejects").parse_lines()
    ]
    expected = [(index, "sequence_conflict") for index in range(10)]
    yield from expect_equal("reused ids", sorted(actual), expected)


def check_implausible_times(cluster: Cluster) -> Iterator[str]:
    event_times = [0, -1, 978_307_199_999, 1_767_225_600, 20260101000000, "9999-12-31T23:59:59Z"]
    records = [Record(7, 7, index, "71", time, 0, 1, 1) for index, time in enumerate(event_times)]
    records.append(Record(7, 7, len(records), "71", EVENT_TIME, 0, 2, 2))
    yield from expect_acknowledged(cluster, "wrong times", encode_json_lines(records), len(records))
    yield from expect_totals(cluster, "neighbour of wrong times", "71", (2, 2, 1))
    rows = cluster.read_ledger("/v1/rejects?site_id=7").parse_lines()
    actual = sorted((row["rejected_sequence"], row["reason"].partition(":")[0]) for row in rows)
    expected = [(index, "implausible_time") for index in range(len(event_times))]
    yield from expect_equal("wrong times", actual, expected)


def check_retention(cluster: Cluster) -> Iterator[str]:
    """Expects 410 for the rows of batch 1, and its manifest, once the row history is full."""
    site = Site(History("usage-totals", 1), cluster.list_urls("worker"), "retention")

    def is_expired() -> bool:
        site.deliver_records([site.create_record() for _ in range(100)])
        return cluster.read_ledger("/v1/batches/1/rows").status == 410

    wait_until("410 for the rows of batch 1", is_expired)
    yield from expect_equal("old manifest", cluster.read_ledger("/v1/batches/1").status, 200)


def check_unavailable_nodes(cluster: Cluster) -> Iterator[str]:
    cluster.signal_nodes(cluster.list_names("worker")[1:], signal.SIGKILL)
    record = Record(5, 5, 5, "55", EVENT_TIME, 0, 1, 1)
    response = post_body(cluster, encode_json_lines([record]))
    yield from expect_error("one failure domain", response, 503)
    yield from expect_equal("Retry-After", response.headers.get("Retry-After", "").isdigit(), True)
    shard_name = cluster.list_names("ledger")[0]
    cluster.signal_nodes([*cluster.list_names("coordinator"), shard_name], signal.SIGKILL)
    cluster.start_nodes("--node", shard_name)
    url = cluster.nodes[shard_name]["http_url"]
    wait_until("the shard's port", lambda: send_request(url + "/v1/status").status)
    for path in ("/v1/status", "/v1/totals", "/v1/batches/1", "/v1/batches/1/rows"):
        yield from expect_error(f"restarted shard {path}", send_request(url + path), 503)


def check_http(directory: Path, options: argparse.Namespace) -> list[str]:
    start_options = ("--base-port", options.base_port, "--ledger-shards", 2)
    with Cluster(directory / "cluster", *start_options) as cluster:
        violations = [
            *check_empty_ledger(cluster),
            *check_refusals(cluster),
            *check_accepted_input(cluster),
            *check_batch_details(cluster),
            *check_reused_ids(cluster),
            *check_implausible_times(cluster),
            *check_unavailable_nodes(cluster),
        ]
    settings = ("--for-tests", "--set=ledger_history_bytes=10000", "--set=ledger_file_bytes=4096")
    with Cluster(directory / "retention", *start_options, "--partitions", 4, *settings) as cluster:
        return violations + list(check_retention(cluster))
