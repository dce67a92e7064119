# Lookups beside closed periods exhausted a ledger node's heap

An independent, model-run test of storage showed it with heaps of 80 MiB and 270,000 keys per partition and month. It failed in most runs.

Each shard of a node merged on its own thread, and each lookup decoded whole commits beside them. Only one kind of these records had a lock, and only within one shard.
`DecodeBudget` now gives the node's merges and lookups three eighths of the heap together. A task waits until its estimate is free, and runs alone if that exceeds the budget.

`LargeStateTest.lookupAndMergeOfALargeRecordWaitForTheSharedBudget` shows the mechanism; without the reservations, neither task waited. The script that found the bug failed in month 8 before, and passes.
Cost: in a small heap, a lookup of a large record waits for a running merge. Scans have their own limit, and one commit must still fit in the heap when decoded.
