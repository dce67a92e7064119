# The conflict alarm of an abandoned batch returned after a fork

An independent, model-run check of the ledger suspected it, and the simulator reproduced it. After `resolve-fork`, `checksum_conflict` returned once the new history reached the number of an abandoned batch with a conflict.

The stored conflict had only a batch number. It now has the history mark of the shard's latest published batch, and the leader ignores it if the log lacks that batch. A conflict of a later history replaces one of an earlier history, whatever their batches.

By reading, two gaps remain. A conflict that a late attempt reveals before a restarted shard's first publication has no mark, so its alarm can still return. A shard stores one conflict, so an abandoned one hides an earlier one of the continuing history.

The alarm also named `tally job upgrade` without an option, which is refused. It now names complete commands.

`ForkResolutionTest.endsConflictAlarmOfAbandonedBatch` shows it, and `keepsConflictAlarmOfBatchBeforeTheFork` guards the other case.
