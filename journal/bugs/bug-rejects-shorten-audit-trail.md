# A reject in each batch shortened the audit trail

A known issue of 0.4.0. The index kept every batch with rejects in the heap, because carrying changes their items, and expired manifests once those filled a quarter of it.

From feature level 5, an index that has used half of its limit writes the items of older batches into reject segments. A segment never changes: it returns to the heap before one of its batches is carried, repaired or truncated,
so the rules for those have one implementation. Carrying the rejects early was not chosen, since that deletes the closed ones and ends the reads of a batch's rejects.

`AuditSegmentsTest.retainsEveryBatchIfEachHasARejectedRecord` shows it; before, the first batch had advanced. Another test there compares a store with segments and one without, while rejects are carried.

**What remains:** a retained batch whose rejects were carried, which needs closed rejects of half of `ledger_reject_bytes`, keeps an empty item in the heap.
Cost: a change of the index format, and one read for each segment that a scan of rejects passes.
As with the other segments, damage to one makes the node restore its whole copy from the others.
