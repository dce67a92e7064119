# `audit record` called a reversed record billed

An independent, model-run test of credits found it. The audit trail knew nothing of reversals.

The plan's ids would not do, because a reducer skips the reversal of a final key. From plan version 5, each commit therefore lists the records that it has subtracted.
The batch's summary keeps them, and `audit record` reports `reversed`.

`regressions/audit_calls_reversed_record_billed.py` shows it, and got `billed` without the fix.
Cost: `audit record` [reads the later summaries with reversals](bug-reversed-ids-exhaust-ledger-heap.md). Reversals below feature level 5 still show as `billed`, and `audit reconcile` has no count of reversals.
