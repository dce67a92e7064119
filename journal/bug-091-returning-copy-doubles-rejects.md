# A node that returned after the retention doubled the open rejects

Found by independent, model-run tests of the ledger. 10,000 open rejects became 20,000, and the site was refused.

The items that replace carried rejects expire. A copy that skipped those batches kept its old rejects beside the carried ones.

A page that skips batches now names the first batch whose rejects its sender still has, and the copy deletes its earlier ones in the same write. It does so only if its later rejects equal the sender's: otherwise they might lack carried rows, and a repeated reject is better than a lost one.

`OpenRejectsTest.copyThatMissedTheRetentionHoldsEachRejectOnce` shows it.
