# Valid input and reads exhausted a ledger node's heap

Independent, model-run tests of storage and of unusual data found these. Each ended the node with `OutOfMemoryError`, the first four again at each start.

| Trigger | Cause | Fix |
|---|---|---|
| A burst of sequence gaps | Intervals were counted in every 64th batch. | From plan version 5, every batch packs them when due. The plan decides, because a node that records a batch again must get the same bytes. |
| The close of a period | A merge of final rows held every key of the state. | It holds the final rows' keys, and probes them with the state's. |
| A state of zeros | The heap was estimated from stored bytes. | A replay counts its rows, and switches to ranges. |
| Thousands of partitions | The index held 1,024 commits of each. | That limit follows from the heap. |
| An export, with a filter or of strings | A page held all rows of the state. | From feature level 5, a scan pages the state by slots, and then the final rows by keys. |
| The rows of a past batch; a rebuild with many final rows | Buffers had constant sizes. | They follow from the heap. |
| Lookups | Nothing limited their Bloom filters. | Each partition has a share of the heap for them. |
| `audit reconcile` or `audit gaps` with millions of gaps | All intervals of a stream were expanded. | The first needs only the last sequence, and the second pages packed gaps. |
| `audit record` of an id that a site is stuck on | All its rejects were collected. | It lists 1,000, and counts the others. |

`AuditStateTest` (two tests), `FinalRowStorageTest.scansAStateOfZerosInPagesThatFitInAMerge`, and the scripts `period_close_exhausts_ledger_heap.py`, `past_batch_rows_exhaust_ledger_heap.py` and
`audit_of_stuck_id_exhausts_ledger_heap.py` in `regressions/` show them. `LargeStateTest` covers the limits on deltas and filters, `FinalRowRestorerTest` the rebuild's buffer, and `AuditStateTest.encodesSiteCountersWithoutExpandingThePackedIntervals` `audit reconcile`; each failed with its limit removed.
`StateChangelogTest` compares paged scans with a model.

Cost: a small heap merges more often, and has slower lookups. Each page of a large state reads the partition's changes again.
