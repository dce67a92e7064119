"""Shows that the verifier can fail: each mutation of a valid history must be detected."""

import copy
import dataclasses
from collections.abc import Iterator

from history import UNVERIFIED_REASON, History, Record, VisibilityRead
from verifier import LedgerModel, find_violations, list_manifest_ids

UNSENT_RECORD = Record(1, 2, 3, "4", 5, 6, 7, 8)


def lose_record(history: History) -> None:
    history.acknowledged_ids.add(UNSENT_RECORD.get_id())


def repeat_run(history: History) -> None:
    history.manifests[2][0]["runs"].append(history.manifests[1][0]["runs"][0])


def bill_unsent_record(history: History) -> None:
    del history.sent_records[list_manifest_ids(history.manifests[1][0])[0]]


def drop_row(history: History) -> None:
    history.changed_rows[1][0].pop()


def change_batch(history: History) -> None:
    history.manifests[1].append(history.manifests[2][0])


def mislabel_scan(history: History) -> None:
    scan = next(r for r in history.totals_reads if r.subscriber_id is None and r.batch > 1)
    history.totals_reads.append(scan._replace(batch=0))


def decrease_visible_batch(history: History) -> None:
    read_time = max(read.end_time for read in history.visibility_reads) + 1
    history.visibility_reads.append(VisibilityRead(read_time, read_time, "", 1, 1))


def drop_rejects(history: History) -> None:
    history.rejects = {batch: [[]] for batch in history.rejects}


def hide_conflict(history: History) -> None:
    history.conflicting_records.add(UNSENT_RECORD)


def skip_comparison(history: History) -> None:
    history.rejects[1][0].append((next(iter(history.sent_records.values())), UNVERIFIED_REASON))


def hide_duplicates(history: History) -> None:
    for versions in history.manifests.values():
        versions[0]["duplicate_count"] = 0


def close_rejects(history: History) -> None:
    history.open_rejects = set()


MUTATIONS_BY_PROMISE = {
    "saved": lose_record,
    "once": repeat_run,
    "sent": bill_unsent_record,
    "atomic": drop_row,
    "immutable": change_batch,
    "prefix": mislabel_scan,
    "monotonic": decrease_visible_batch,
    "rejects": drop_rejects,
    "conflict": hide_conflict,
    "unverified": skip_comparison,
    "duplicate": hide_duplicates,
    "open": close_rejects,
}


def find_undetected_mutations(history: History) -> Iterator[str]:
    for promise, mutate_history in MUTATIONS_BY_PROMISE.items():
        mutated_history = copy.deepcopy(history)
        mutate_history(mutated_history)
        if not any(text.startswith(promise) for text in find_violations(mutated_history)):
            yield f"verifier: mutation={mutate_history.__name__} was not detected"


def find_undetected_output_mutations(history: History) -> Iterator[str]:
    """Falsifies the events and the itemized rows of a valid history."""
    model = LedgerModel(history)
    list(model.check_batches())
    rows = history.itemized_rows
    changes_by_name: dict[str, dict] = {}
    for events in history.event_streams[:1]:
        changes_by_name["lost event"] = {"event_streams": [events[1:]]}
        changes_by_name["repeated event"] = {"event_streams": [events + events[-1:]]}
        changes_by_name["reordered events"] = {"event_streams": [events[::-1]]}
    for sign in {sign for _, _, sign in rows}:
        row = next(row for row in rows if row[2] == sign)
        changes_by_name[f"lost row with sign={sign}"] = {"itemized_rows": [r for r in rows if r != row]}
        changes_by_name[f"repeated row with sign={sign}"] = {"itemized_rows": [*rows, row]}
    for name, changes in changes_by_name.items():
        model.history = dataclasses.replace(history, **changes)
        if not [*model.check_events(), *model.check_reversals()]:
            yield f"verifier: mutation={name!r} was not detected"
