# An alarm ended at a restart, and two counters were too low

Found by an independent, model-run test of the documented limits.

**`checksum_conflict` ended 30 s after its ledger node restarted**, although the batch was published and the job unchanged. The conflict was only in the shard's memory.
A shard now stores the latest conflict of a published batch in a file and reports it. The leader raises the alarm until a later job version starts, and its fences pass the conflict
to the copies and to an emptied node. A restart no longer ends the alarm, so it takes a `job upgrade`, if only to the same code, even if the cause was a faulty worker.
`AlteredOutputTest.conflictAlarmOutlastsRestartOfEveryNode` shows it.

A conflict was still forgotten if the holder restarted or discarded its commits before the batch was published. It is now stored at once with its plan's hash, and counts when that plan is published, so an upgrade that replaces the plan ends it. The `conflictOutlasts*` tests of `ContractTest` show it. By reading, it is lost if that node never returns with its disk.

**`ledger_rejected_records_total` omitted reused ids**, and the records that a `flatMap` had split. It now takes both counts from the published manifest.
`ContractTest.rejectMetricIncludesReusedIds` shows it.

**Damage in the last group of a worker's log was not counted**; repair restored the block. The end marker that proves a sync stayed in memory until the next write, so after a kill the damage looked like a torn write.
A log that has been idle for 400 ms now syncs the marker at its next maintenance step, which costs one sync per idle period. Before that, nothing on the disk can tell the two apart.
Closing that window would take a second sync before every acknowledgement, for a counter alone.
`BlockStorageTest.countsDamageInLastGroupOfIdleLog` shows the fix, and `countsDamageInLastGroupBeforePowerLoss` is expected to fail.
