# A transient read error deleted intact copies

An independent, model-run test of storage found it. When reads failed on all three workers for a few seconds during a scrub, 1,001 of 10,001 acknowledged records were billed, with no alarm.
A map task's retries deleted every copy of a planned block in the same way.

`BlobStore` took every `IOException` for damage, and its owners deleted the record.

Only a wrong checksum or a truncation now deletes a record. After an I/O error, the record stays on disk but leaves the inventory, so that the leader repairs it; the worker reads it again at each maintenance step.
It returns when a read succeeds or a repair has replaced it. The leader raises `disk_unreadable`.
With only that, the simulator showed the watermark passing the hidden records, so a worker with unreadable blocks no longer counts as proof that a block does not exist.

Elsewhere, an I/O error read as 0 bytes of free space, which deleted retained blocks and row history, and as a missing file in a directory listing. Both now throw.

`BlockStorageTest.keepsBlocksThroughReadErrors`, `CheckpointStorageTest.listsChainAgainAfterReadError` and `ReadErrorsTest.billsUnplannedBlocksAfterAllReadsFailed` show it.
