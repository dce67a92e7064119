# One large partition ended one worker after another

**Found by** an independent, model-run test of the core.

**How it showed.** With heaps of 192 MiB, a partition of about 90 MB ended its worker, and then each worker that took it over. Input stopped too.

**Cause.** Workers spill whole partitions, and a checkpoint needs the image beside the state. Nothing limited one partition.

**Open.** The attempt below, commit `1684aa20`, was reverted; its classes and tests are only in that commit. It failed `StateMemoryTest` in all 24 cases, and still in 4 with a least limit of 4 MiB:
after a restart of the leader or the workers, no further batch was cut. It also failed `regressions/partition_exceeds_ledger_heap.py`, and [stopped a windowed backlog](bug-window-backlog-stops-at-partition-limit.md).
The bug's expected-to-fail tests: `known-bugs/partition_exhausts_worker_heaps.py`.

**Attempt.** From feature level 5, the leader plans no input while a partition takes 40% of its worker's heap, or all that the worker keeps in memory, and raises `partition_too_large`.
Before that, it plans only the records that still fit at the latest batch's growth per record. While a large partition is loaded or replayed, as after a restart, it plans at most 4,096. Commands and evictions are still planned. Larger heaps end the alarm.

**Its tests.** `LeaderReduceLimitsTest.defersInputWithAnAlarmUntilTheHeapHoldsThePartition` and `plansOnlyTheRecordsThatAGrowingPartitionCanHold`; without the fix, all input was planned.
`regressions/large_partition_defers_billing.py` also raises the heaps. With ten times its input, billing paused again at the larger heaps, and no worker exited.

**Its cost.** Billing stops at a partition that the heap might just have held. During a failover of large partitions, later batches are not mapped ahead. A [sudden rise](bug-sudden-expansion.md) of the state per record can still pass the limit.
