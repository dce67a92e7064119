# A burst of new keys exhausted the heaps before input was refused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One `tally send` of 9 million new keys ended three workers of 256 MiB with `OutOfMemoryError`, and again after each start.

**Cause.** The limit on state used the reported sizes. Those lacked the unpublished batches, which had 2.2 million records.

**Fix.** Each unpublished record counts as a new key of 100 bytes, and the leader plans no more than fit below the limit. An eighth of the usual window always fits.

With that alone, workers still failed in 4 of 5 runs. Heap dumps showed up to 61 MiB of map buffers, which each thread keeps for its largest range. A range now has one record per 4 KiB of the smallest heap. `BacklogGuard` also no longer exceeds the limit for a job without windows. Five runs in three cluster shapes then had no failure.

**Cost.** A cluster with a large state has a smaller window, and so probably a lower peak rate; that was not measured. With three failure domains and heaps of up to 3 GiB, this begins at about 40% of the limit. Small heaps have more map tasks.

**Sliding windows and long keys.** A second model-run test still ended workers of 400 MiB, with 60 windows per record or keys of 121 bytes. A record now counts as 100 bytes or three times its block bytes, whichever is more, for each of its windows. That weight also sizes the small step, and decides whether a backlog is long. Such jobs get a smaller window; short records in at most one window count as before. By reading, one block, which is never divided, or large state that a job computes from short records can still pass the limit.

With long keys, a task still exhausted its heap in two of three runs, and the state reached 416 of 240 MiB: all partitions doubled their string arrays at about the same time. Those now grow by a quarter, which copies strings more often.

**Tests.** `RowHashTableTest.keepsAtMostAQuarterOfUnusedStringCapacityAtEverySize`, `LeaderFaultsTest.limitsUnpublishedRecordsToTheKeysThatStillFit`, `countsEachSlidingWindowOfAnUnpublishedRecordAsAKey`, `countsLongUnpublishedRecordsByTheirBytes` and `scalesRangesToTheSmallestHeap`, and `BacklogGuardTest.keepsTheLimitOnStateIfJobHasNoWindows`.

The weights [stopped billing at a short peak](bug-sliding-peak-stops-billing.md), which is fixed.
