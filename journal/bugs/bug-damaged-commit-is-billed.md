# A bit that flipped in a waiting commit changed a total for good

An independent, model-run test of storage showed it with a proxy that changed one bit and renewed the message's checksum, as faulty memory would. The ledger published the wrong total without an alarm,
and the partition's next worker adopted it.

Nothing covered the encoded totals between the reducer and the message's checksum, although a commit stays in the worker's memory until the ledger confirms it.

The reducer now computes `OutputChecksums` as soon as it has encoded the totals, and the ledger refuses a commit that does not match. That is a `checksum_conflict`, after which the batch is computed again.

A commit then waited in the ledger's memory without a checksum until it was written. `StateCommit` now has one, which is computed before the reducer's is checked, and verified after the records have their own. On a mismatch the shard opens its storage again, and the worker repeats the commit.
For PostgreSQL it is verified just before the write. That costs two more CRC-32C passes. `RowValidatorTest.detectsABitThatFlipsBetweenTheValidationAndTheWrite` was an expected failure before.

**What remains:** a bit that flips in the reducer's table, or in rows that the ledger has decoded for a read or a compaction, is still not detected. Faulty memory stays outside the fault model.
A digest that is a sum over rows would move that boundary, but every batch would have to hash the earlier value of each changed row.

No checksum can close this. A value is unprotected while it is computed, and between its last check and its use; a checksum that is computed afterwards covers the wrong value.
Detecting every flip needs a second execution on another machine, for the reducer and for each read, which is what ECC memory does more cheaply. `StateDamageTest.detectsABitThatFlipsBetweenTwoBatches` is expected to fail.

`RowValidatorTest.refusesTotalsThatChangedAfterTheReducerEncodedThem` shows it. Cost: one CRC-32C of each commit on both sides, and 12 bytes. The fix [waits for feature level 5](bug-additions-at-level-4.md).

After an independent, model-run review, `detectsABitThatFlipsBetweenTheValidationAndTheWrite` opens the storage again before it repeats the commit, as the shard does. That showed no further fault.
