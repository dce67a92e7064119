# A slow reduce task lifted the input limit

**Found by** a benchmark of a cold cluster on four CPUs, which stalled for 10 s at a time and [lost its input limit](../busy-notices.md) although batches were late.

**Cause.** After 8 s without a map task or an applied batch, the leader took publication for blocked, which lifts the limit. A running reduce task did not count as work.
This was found by reading. That it is the benchmark's only cause is not shown.

**Fix.** An attempt that has the input of the oldest unpublished batch, and has not applied it, counts as work.

**Test.** `LeaderBatchesTest.keepsTheInputLimitWhileOneReduceTaskDelaysTheOldestBatch` failed without the fix: the limit was 0 after 7 s.

**Cost.** Input stays limited while a reduce task hangs, until it fails. The stalls of a cold cluster remain.
