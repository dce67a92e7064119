# A node that returned after the retention doubled the open rejects

Found by independent, model-run tests of the ledger. 10,000 open rejects became 20,000, and the site was refused.

The items that replace carried rejects expire. A copy that skipped those batches kept its old rejects beside the carried ones.

A page that skips batches now names the first batch whose rejects its sender still has, and the copy deletes its earlier ones in the same write. It does so only if its later rejects equal the sender's: otherwise they might lack carried rows, and a repeated reject is better than a lost one.

A copy also holds rejects twice if two holders carried them into different batches. A simulated shard that was restored from such a copy counted 46 to 52 open rejects for 42, in 12 of 30 timings.
The count now recognizes a repeat by its batch, so the metrics, the alarms and the budget are exact, for up to about 8 million consecutive batches with rejects.

The repeats are still stored, and `GET /v1/rejects` lists them. Dropping one was not built: another copy may lack the occurrence that the holder keeps, and would lose the reject. A paged read cannot skip one either, since carrying changes their order between two pages.

In `OpenRejectsTest`, `copyThatMissedTheRetentionHoldsEachRejectOnce` and `countsEachRejectOnceInCopyWithOtherCarriedRejects` show the fixes, and `listsEachRejectOnceInCopyWithOtherCarriedRejects` is expected to fail.
