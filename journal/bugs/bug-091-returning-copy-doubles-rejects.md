# A node that returned after the retention doubled the open rejects

Found by independent, model-run tests of the ledger. 10,000 open rejects became 20,000, and the site was refused.

The items that replace carried rejects expire. A copy that skipped those batches kept its old rejects beside the carried ones.

A page that skips batches now names the first batch whose rejects its sender still has, and the copy deletes its earlier ones in the same write. It does so only if its later rejects equal the sender's: otherwise they might lack carried rows, and a repeated reject is better than a lost one.

A copy also holds rejects twice if two holders carried them into different batches. A simulated shard that was restored from such a copy counted 46 to 52 open rejects for 42, in 12 of 30 timings.
The count now recognizes a repeat by its batch, so the metrics, the alarms and the budget are exact, for up to about 8 million consecutive batches with rejects.

The repeats are still stored. Dropping one was not built: another copy may lack the occurrence that the holder keeps, and would lose the reject.

`GET /v1/rejects` listed them, and `ledger dismiss` counted them. A paged read cannot keep the first occurrence, since carrying changes their order between two pages. It now keeps the last, which carrying only moves further ahead.
The count records where that one is (`RepeatedEntryIndex`, for up to 262,144 batches). `RepeatedRowFinder` omits a row only after reading it there, so a wrong index cannot hide a reject.
The cost: after a restart or a failover, a read of stored rejects, which `audit record` needs too, waits for the first count. A reject that is carried after a running read has listed it is still listed again, as documented.

In `OpenRejectsTest`, `copyThatMissedTheRetentionHoldsEachRejectOnce`, `countsEachRejectOnceInCopyWithOtherCarriedRejects` and `listsEachRejectOnceInCopyWithOtherCarriedRejects` show the fixes.
