# One large partition ended one worker after another

**Found by** an independent, model-run test of the core.

**How it showed.** With heaps of 192 MiB, a partition of about 90 MB ended its worker, and then each worker that took it over. Input stopped too.

**Cause.** Workers spill whole partitions, and a checkpoint needs the image beside the state. Nothing limited one partition.

**Fix.** From feature level 5, the leader plans no input while a partition takes 40% of its worker's heap, or all that the worker keeps in memory, and raises `partition_too_large`.
Before that, it plans only the records that still fit at the latest batch's growth per record. While a large partition is loaded or replayed, as after a restart, it plans at most 4,096. Commands and evictions are still planned. Larger heaps end the alarm.

**Tests.** `LeaderReduceLimitsTest.defersInputWithAnAlarmUntilTheHeapHoldsThePartition` and `plansOnlyTheRecordsThatAGrowingPartitionCanHold`; without the fix, all input was planned.
`regressions/large_partition_defers_billing.py` also raises the heaps. With ten times its input, billing paused again at the larger heaps, and no worker exited.

**Cost.** Billing stops at a partition that the heap might just have held. During a failover of large partitions, later batches are not mapped ahead. A [sudden rise](bug-sudden-expansion.md) of the state per record can still pass the limit.
