# Equal resends became unverified

Independent, model-run tests of the core, of billing and of the documented limits found three ways in which an unchanged resend was rejected as `unverified_duplicate` within minutes of its original.

**Another site's conflicts.** Beyond 32,768 rejected ranges, the metadata distrusted the whole block of the oldest, with every site's records in it. An old range now becomes a span: bounds of blocks, streams and sequences for one site.
Whole blocks are distrusted only beyond 65,536 spans, since the metadata must stay bounded. `ExcludedRecordsTest` shows both.

**Short streams.** The frame index took 160 bytes for each stream, so 600,000 one-record streams displaced their own originals. Once those lists take a quarter of the index, further streams share the lists of hash buckets.
Scanning the blocks that the index has dropped was not built: a rewind beyond the retention would read them all for each page. `FrameIndexTest` shows it.

**Replaced disks.** Nothing repaired retained blocks, so replacing three disks in turn lost them. Workers now report them, and the leader has a missing copy fetched by a worker with free capacity.
A worker that deleted a block at its limit counts as a holder, so repair does not undo expiry.
The cost is time: `fully_replicated` and a drain wait for up to 40 GiB. `ReusedIdsTest` replaces all disks, and all workers, in turn.

**Drains at the limit.** A model-run check of that fix removed three of six workers that were all at `retained_block_bytes`. No worker had free capacity, so the drains copied nothing, and 1,000 of 6,000 recent resends became unverified.
A draining worker's blocks now also go to workers at their limit. Each block carries the time since its release, in a fetch and in the `retained-blocks` file, and a worker deletes by that age. A copy ends at the first block that its target deletes, which then counts as a holder. A worker used to report the expiries of only 16 segments, too few for every drain to end; it now reports all of the last 10 minutes.
Overload no longer suspends the copies that a drain waits for. Ages omit the time from the file's last write to a restart, so a worker's blocks can seem that much newer. `RepairPolicyTest` and `BlockStorageTest` show the fix.

**Losses at the limit.** The copies of a lost worker were still replaced only into free capacity, which a cluster under steady load lacks, and `fully_replicated` was true with two copies. They now also replace older blocks, and the status waits for that. `RepairPolicyTest` shows it.

Two suspicions of the same test of the core were fixed with it. A dip of the free space below the reserve deleted all retained blocks, and now frees the shortfall and a quarter of the rest at each step.
Repair copied one span per segment and round, and now queues them all; before that, a removal in `ReusedIdsTest` timed out.

The simulator no longer adds up losses that were repaired in between, and the promise check no longer excuses emptied or old disks.

Simulator seeds 9000051 and 9001050 at fcc914c1 then showed a drain that never ended. The target asked again for a block that it had just expired, and a short response held only that block. Requests now start after the expired blocks (`BlockStorageTest.keepsTheNewerBlocksWhenCopyingAtTheRetentionLimit`).
