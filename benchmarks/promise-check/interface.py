"""What the HTTP and command checks share: expectations, and the input files that both send."""

import json
import re
from collections.abc import Iterator

from cluster import CheckAborted, Cluster, wait_until
from history import CSV_TYPE, JSON_LINES_TYPE, MAX_INT64, Record

HEADER = ",".join(Record._fields)
# Records of this subscriber occur only in input that must be refused.
REFUSED_SUBSCRIBER_ID = "666"
REFUSED_RECORD = Record(666, 0, 0, REFUSED_SUBSCRIBER_ID, 1_767_225_600_000, 0, 1, 1)
INVALID_VALUES = {
    "site_id": [-1, MAX_INT64 + 1, "abc"],
    "stream_id": [-7, 2**64],
    "sequence": [1.5, MAX_INT64 + 1],
    "subscriber_id": ["1234567890123456789", "12a4", -12, "+4917", "2.62011E+14"],
    "event_time": ["2026-01-01T00:00:00", "2026-02-30T00:00:00Z", "yesterday"],
    "rating_group": [2**31, -1],
    "uplink_bytes": [-5, "12kB", MAX_INT64 + 1],
    "downlink_bytes": [0.5, "NaN"],
}


def expect_equal(description: str, actual, expected) -> Iterator[str]:
    if actual != expected:
        yield f"{description}: actual={actual!r}, expected={expected!r}"


def expect_types(description: str, actual: dict, types_by_name: dict) -> Iterator[str]:
    for name, expected_type in types_by_name.items():
        if name not in actual or not isinstance(actual[name], expected_type):
            yield f"{description}: {name}={actual.get(name, 'absent')!r} is not {expected_type}"


def expect_fragments(description: str, text: str, fragments: list[str]) -> Iterator[str]:
    for fragment in fragments:
        if not re.search(re.escape(fragment) + r"(?!\d)", text):
            yield f"{description}: {fragment!r} is missing from {text!r}"


def expect_totals(cluster: Cluster, description: str, subscriber_id: str, expected: tuple):
    """Waits for the expected record_count, and compares the subscriber's whole row."""
    names = ("subscriber_id", "uplink_bytes", "downlink_bytes", "record_count")
    expected_row = dict(zip(names, (subscriber_id, *expected)))

    def read_rows() -> list[dict]:
        return cluster.read_ledger(f"/v1/totals?subscriber_id={subscriber_id}").parse_lines()

    try:
        wait_until(
            description, lambda: any(r["record_count"] >= expected[2] for r in read_rows()), 20
        )
    except CheckAborted as error:
        yield f"totals: {error}"
    yield from expect_equal(description, read_rows(), [expected_row])


def list_csv_forms(site_id: int) -> Iterator[tuple[str, str, bytes]]:
    """Yields (name, subscriber_id, content). Each content totals (30, 300, 2)."""
    forms = {
        "clean": lambda text: text,
        "no final newline": str.rstrip,
        "byte-order mark": lambda text: "\ufeff" + text,
        "CRLF": lambda text: text.replace("\n", "\r\n"),
        "semicolons": lambda text: text.replace(",", ";"),
        "tabs": lambda text: text.replace(",", "\t"),
        "empty lines": lambda text: "\n" + text.replace("\n", "\n\n"),
        "empty cells": lambda text: ",,,,,,,\n" + text.replace("\n", "\n,,,,,,,\n  \n"),
        "title": lambda text: "Usage export\n" + text,
        "padded title": lambda text: "Usage export,,,,,,,\n,,,,,,,\n" + text,
        "title with delimiters": lambda text: "Usage; region 4, by site_id\n" + text,
        "title with a quote": lambda text: 'Usage of 19" racks\n' + text,
        "quoted title": lambda text: '"Usage, January" export\n' + text,
        "comma title, semicolons": lambda text: "Usage, Jan, 2026\n" + text.replace(",", ";"),
        "upper case": str.upper,
        "quoted": lambda text: re.sub(r"[^,\n]+", r'"\g<0>"', text),
        "reversed": lambda text: "\n".join(",".join(r.split(",")[::-1]) for r in text.split("\n")),
        "no rating_group": lambda text: text.replace("rating_group,", "").replace(",77,", ","),
        "empty rating_group": lambda text: text.replace(",77,", ",,"),
        "all at once": lambda text: (
            "\ufeff"
            + ("Export März\n\n" + text.title()).replace(",", ";").replace("\n", "\r\n;;\r\n")
        ),
    }
    for index, (name, convert_text) in enumerate(forms.items()):
        subscriber_id = f"00{site_id}{index:02}"
        text = (
            f"{HEADER}\n"
            f"{site_id},{index},0,{subscriber_id},2026-01-31T23:59:59Z,77,10,100\n"
            f"{site_id},{index},1,{subscriber_id},1767225600000,77,20,200\n"
        )
        yield name, subscriber_id, convert_text(text).encode()


def list_invalid_inputs() -> Iterator[tuple[str, bytes, list[str]]]:
    """Yields (content type, content, fragments that the error must contain)."""
    valid_row = ",".join(map(str, REFUSED_RECORD))
    valid_line = json.dumps(REFUSED_RECORD._asdict())
    for name, values in INVALID_VALUES.items():
        for value in values:
            record = REFUSED_RECORD._replace(sequence=1)._replace(**{name: value})
            row = ",".join(map(str, record))
            text = f"\ufeffTitle\r\n\r\n{HEADER}\r\n{valid_row}\r\n\r\n{row}\r\n"
            yield CSV_TYPE, text.encode(), ["line 6", name, str(value)]
            text = f"{valid_line}\n\n{json.dumps(record._asdict())}\n"
            yield JSON_LINES_TYPE, text.encode(), ["line 3", name, str(value)]
    for line, fragments in [
        (valid_line[:-5], []),
        ("[1, 2]", []),
        (valid_line.replace('"uplink_bytes": 1, ', ""), ["uplink_bytes"]),
        (valid_line.replace('"uplink_bytes": 1', '"uplink_bytes": null'), ["uplink_bytes"]),
        (valid_line.replace('"uplink_bytes": 1', '"uplink_bytes": true'), ["uplink_bytes", "true"]),
        (valid_line.replace('"666"', '""'), ["subscriber_id"]),
    ]:
        yield JSON_LINES_TYPE, f"{valid_line}\n{line}\n".encode(), ["line 2", *fragments]
    yield CSV_TYPE, f"{HEADER}\n{valid_row}\n{valid_row[:-2]}\n".encode(), ["line 3"]
    yield CSV_TYPE, f"{HEADER}\n{valid_row}\n{valid_row},9\n".encode(), ["line 3"]
    yield CSV_TYPE, f"{HEADER}\n{valid_row}\n{valid_row}\xff\n".encode("latin-1"), ["line 3"]
    header = HEADER.replace(",downlink_bytes", "")
    yield CSV_TYPE, f"{header}\n{valid_row[:-2]}\n".encode(), ["line 1", "downlink_bytes"]
