# A burst of new keys exhausted the heaps before input was refused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One `tally send` of 9 million new keys ended three workers of 256 MiB with `OutOfMemoryError`, and again after each start.

**Cause.** The limit on state used the reported sizes. Those lacked the unpublished batches, which had 2.2 million records.

**Fix.** Each unpublished record counts as a new key of 100 bytes, and the leader plans no more than fit below the limit. An eighth of the usual window always fits.

**Cost.** A cluster with a large state has a smaller window, and so probably a lower peak rate; that was not measured. With three failure domains and heaps of up to 3 GiB, this begins at about 40% of the limit. Much larger keys can still pass the limit.

**Test.** `LeaderFaultsTest.limitsUnpublishedRecordsToTheKeysThatStillFit`.
