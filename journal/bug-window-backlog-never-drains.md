# A job with windows never drained the backlog of an outage

**Found by** an independent, model-run test of the core.

**How it showed.** After a ledger outage with 50 minutes of event time, billing stopped for good at 9.2 of 15 million records, with `state_memory_full`. The same heaps sufficed without the outage.

**Cause.** The watermark waited until the whole backlog was planned, and planning waited for the memory that only the watermark frees.

**Fix.** During a backlog, the watermark may advance to the earliest event time of the unplanned blocks (`AwaitedBlocks`), which still passes no acknowledged record.

One old record near the end of the backlog still stopped billing, at 9.35 million. If memory is full and the watermark has stood for 2 s, `BacklogGuard` now plans the blocks that hold it first. Together they may exceed the limit on state by one small step. The cost is that their records overtake earlier ones of their site, as those that go to another worker can.

With more runs than the leader fetches (shown with a lowered `max_batch_runs`), the limit on state did not apply at all, because it counted only fetched records, and workers failed. It now applies to any unfetched backlog. During a shortage, the leader also scans that backlog and keeps the earliest time of each page (`ScannedPages`), so that the watermark can advance.

**What remains.** If the blocks with old records exceed that step, the backlog still waits for more heap or workers. Planning more of them would exhaust the heaps, and a watermark that passed them would make acknowledged records `late`. `known-bugs/old_records_block_backlog.py` shows it.

**Tests.** `InputProgressTest.releasesWatermarkUpToEarliestRecordOfTheBacklog` and `BacklogGuardTest`.
