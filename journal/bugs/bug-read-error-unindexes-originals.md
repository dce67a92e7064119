# A short read error made equal resends unverified

Found by an independent, model-run test of the core, and by a model's reading of the code. Reads failed on three workers for 3 s while one resend was pending. Afterwards, an equal resend of 3,000 other records gave 3,000 `unverified_duplicate` rejects, although the originals were retained and readable.

`CopyFinder` took a block from its queue, ignored the failed read, and never indexed the block again.

The store now queues such a block again once it can read it. For 60 s after the failure, the worker's reports also say that the search is incomplete, so the leader waits as it does for an unreachable worker.

`ReusedIdsTest.provesEveryResendAfterReadsFailedDuringTheSearchForOriginals` and `BlockStorageTest.findsOriginalWhoseReadFailedDuringAnEarlierSearch` show it.
