# A job with windows never drained the backlog of an outage

**Found by** an independent, model-run test of the core.

**How it showed.** After a ledger outage with 50 minutes of event time, billing stopped for good at 9.2 of 15 million records, with `state_memory_full`. The same heaps sufficed without the outage.

**Cause.** The watermark waited until the whole backlog was planned, and planning waited for the memory that only the watermark frees.

**Fix.** During a backlog, the watermark may advance to the earliest event time of the unplanned blocks (`AwaitedBlocks`), which still passes no acknowledged record.

**What remains.** One old record near the end of the backlog holds the watermark as before, and so does a backlog with more runs than the leader fetches. Planning such a block first was rejected, because it would reorder a site's records. Ordering by arrival needs times that a new leader lacks.

**Test.** `InputProgressTest.releasesWatermarkUpToEarliestRecordOfTheBacklog`.
