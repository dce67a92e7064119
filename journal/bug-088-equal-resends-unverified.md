# Equal resends became unverified

Independent, model-run tests of the core, of billing and of the documented limits found three ways in which an unchanged resend was rejected as `unverified_duplicate` within minutes of its original.

**Another site's conflicts.** Beyond 32,768 rejected ranges, the metadata distrusted the whole block of the oldest, with every site's records in it. An old range now becomes a span: bounds of blocks, streams and sequences for one site.
Whole blocks are distrusted only beyond 65,536 spans, since the metadata must stay bounded. `ExcludedRecordsTest` shows both.

**Short streams.** The frame index took 160 bytes for each stream, so 600,000 one-record streams displaced their own originals. Once those lists take a quarter of the index, further streams share the lists of hash buckets.
Scanning the blocks that the index has dropped was not built: a rewind beyond the retention would read them all for each page. `FrameIndexTest` shows it.

**Replaced disks.** Nothing repaired retained blocks, so replacing three disks in turn lost them. Workers now report them, and the leader has a missing copy fetched by a worker with free capacity.
A worker that deleted a block at its limit counts as a holder, and repaired blocks are deleted first, so repair neither undoes expiry nor displaces newer originals. If all workers are at their limits, a removed worker's copies are not replaced.
The cost is time: `fully_replicated` and a drain wait for up to 40 GiB. `ReusedIdsTest` replaces all disks, and all workers, in turn.

Two suspicions of the same test of the core were fixed with it. A dip of the free space below the reserve deleted all retained blocks, and now frees the shortfall and a quarter of the rest at each step.
Repair copied one span per segment and round, and now queues them all; before that, a removal in `ReusedIdsTest` timed out.

The simulator no longer adds up losses that were repaired in between, and the promise check no longer excuses emptied or old disks.

An independent, model-run test of this fix showed that a drain finds no target once the other workers are at their retention limit, and then loses recent originals (`known-bugs/drain_at_retention_limit.py`). Letting it displace the target's oldest blocks has not been tried.
