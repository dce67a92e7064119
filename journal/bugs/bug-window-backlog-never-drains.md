# A job with windows never drained the backlog of an outage

**Found by** an independent, model-run test of the core.

**How it showed.** After a ledger outage with 50 minutes of event time, billing stopped for good at 9.2 of 15 million records, with `state_memory_full`. The same heaps sufficed without the outage.

**Cause.** The watermark waited until the whole backlog was planned, and planning waited for the memory that only the watermark frees.

**Fix.** During a backlog, the watermark may advance to the earliest event time of the unplanned blocks (`AwaitedBlocks`), which still passes no acknowledged record.

One old record near the end of the backlog still stopped billing, at 9.35 million. If memory is full and the watermark has stood for 2 s, `BacklogGuard` now plans the blocks that hold it first. Together they may exceed the limit on state by one small step. The cost is that their records overtake earlier ones of their site, as those that go to another worker can.

With more runs than the leader fetches (shown with a lowered `max_batch_runs`), the limit on state did not apply at all, because it counted only fetched records, and workers failed. It now applies to any unfetched backlog. During a shortage, the leader also scans that backlog and keeps the earliest time of each page (`ScannedPages`), so that the watermark can advance.

With an old record in each block of the last million, one step was too little. In the backlog of a job with windows, `BlockSelector` now plans such blocks as soon as the other blocks pass their time, while there is still room. All 10 million records were then billed. Other jobs keep their order, on which a keyed function may depend.

**What remains.** The watermark passes a time only once every block with an earlier record is planned. Such a backlog may now [use the reserve for a lost failure domain](bug-sliding-peak-stops-billing.md), which billed all 10 million records with an old one in each block of the last 7.7 million. If those blocks alone exceed that too, no order of blocks drains the backlog, and it waits for more heap or workers (`regressions/old_records_block_backlog.py`). Passing them would make acknowledged records `late`, and a plan cannot name part of a block. Old blocks beyond the runs that the leader fetches are still found only during a shortage.

**Tests.** `InputProgressTest.releasesWatermarkUpToEarliestRecordOfTheBacklog` and `BacklogGuardTest`.
