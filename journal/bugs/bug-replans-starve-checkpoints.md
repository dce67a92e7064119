# Recurring poison records made every replay longer

The simulator found it: seed 7002755 at commit e7ad9f28 had not planned its backlog 120 s after the last fault. Nothing was lost.

The job had poison records every few batches, and the sink stored no states, so each of 62 replans replayed all partitions from their checkpoints. The pace allowed one checkpoint in 7.5 s.
It mostly went to a partition that had caught up first, because its checkpoint was the newest, and the next replan voided others. One partition stayed at batch 103 until batch 225.

If the ledger stores no states, checkpoints now run eight times as often after a replan, as for a filling log, until the batch of the replan is released.
With that change applied from batch 80 on, so that the faults stayed the same, the seed passed all its phases within 82 s of the last fault.

`CheckpointPolicyTest` shows the pace.
