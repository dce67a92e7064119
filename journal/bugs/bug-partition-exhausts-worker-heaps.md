# One large partition ended one worker after another

**Found by** an independent, model-run test of the core.

**How it showed.** With heaps of 192 MiB, a partition of 90 MB or more ended its worker, and then each worker that took it over. Input stopped too.

**Cause.** Heap dumps showed a checkpoint's whole image in the heap while the state was loaded beside it. Loading a checkpoint also read its whole image first. Nothing limited one partition.

**Fix.** A state of over 40% of the heap is spilled before its image is read, and is not loaded while a large image is in transit. Its image is taken only at a published batch; otherwise two such partitions could wait for each other. A checkpoint is loaded chunk by chunk.
From feature level 5, the leader plans no input while a partition takes 60% of its worker's heap, and raises `partition_too_large`. Before that, it plans only the records that still fit at the latest batch's growth per record.
While a large partition is loaded or replayed, it plans at most 4,096. Commands and evictions are still planned. Larger heaps end the alarm.

**Failed attempt.** Commit `1684aa20` had only the limit, at 40% to leave room for the image, and was reverted. It stopped partitions that the workers could bill (`regressions/partition_exceeds_ledger_heap.py`) and [a windowed backlog](bug-window-backlog-stops-at-partition-limit.md).

**Tests.** `regressions/large_partition_defers_billing.py` replaces the original script, which lost all three workers without the fix, and which expected 240 MB of state in a heap of 192 MiB. It expects the alarm, raises the heaps, and expects every record.
`LeaderReduceLimitsTest` covers the limit, and two cases of `ExecutorCommitTest` cover the image; they were run only with this fix.
No worker exited with heaps of 160 MiB and a checkpoint every second, or with heaps of 400 MiB and a restart of each worker and the leader at the limit.

**Cost.** Such a partition pauses for each checkpoint. Billing stops at a partition whose image is small, and which the heap might still have held. During a failover of large partitions, later batches are not mapped ahead.

**Still open.** A job with windows has no limit (`known-bugs/windows_exhaust_worker_heaps.py`). The bootstrap of a ledger shard and the isolated run of a poison record still hold a whole image. A failover can load a large partition beside other resident states.
A [sudden rise](bug-sudden-expansion.md) of the state per record can pass the limit. All but the first follow from reading the code, and have no test.

## Faults of the fix

An independent, model-run trial found the first two, and suspected the third.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After its checkpoint, a state that fits was loaded and spilled by every batch. | The spill for the image counted as a lack of room, and the reserve for loads then exceeded the limit. | Such a state keeps its resident bytes in the cache, and causes no reserve. | `ExecutorCommitTest.keepsALargeStateInTheHeapAgainAfterItsCheckpoint` failed before. |
| With heaps of 320 MiB, a worker exited in `rebuildIndex` at 181 of 192 MiB. | The index doubles within one batch, which the latest growth does not predict, and the former index stayed in the heap meanwhile. | Each key counts its share of the next doubling towards the limit, which costs up to 6 bytes per key. The former index is released first. | `RowHashTableTest` and `LeaderReduceLimitsTest`, run only with the fix. The trial's script now passes, also with 340 MiB, where the index doubles just below the limit. |
| At the limit, `period close --skip-pending` freed no state. | Eviction batches followed expiry time, which stands still during a backlog. | At the limit, they follow the monotonic clock. | `LeaderReduceLimitsTest.plansEvictionBatchesWhileAPartitionAtItsLimitDefersInput` got no batch before. |

At the limit, a plain `period close` timed out. It now [ignores a backlog of later periods](bug-later-backlog-blocks-period-close.md).
