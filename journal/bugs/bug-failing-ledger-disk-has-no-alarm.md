# A ledger node whose every write failed raised no alarm

An independent, model-run test of deployments saw it. With three ledger nodes, one failed 201 times in 50 s, while the cluster was fully replicated and had no alarm.

Its shards moved to the others, and only a missing copy had an alarm.

A node whose storage keeps failing for 10 s now raises `ledger_storage_failing`. A PostgreSQL outage can raise it beside `ledger_database_unavailable`.

`LedgerFailoverTest.raisesAlarmWhileEveryWriteOfALedgerNodeFails` shows it.

An independent, model-run check of this fix raised the alarm with two single failures, 15 s apart: nothing ended an outage but 30 s without a failure. It now also ends if the storage stayed open for 5 s and published a batch. One batch alone is not enough, or a disk that fails every few writes would have no alarm. `LedgerFailoverTest.raisesNoAlarmAfterTwoIsolatedWriteFailures` shows it.

A later check raised it with two PostgreSQL failovers, because an idle shard publishes nothing in between. A completed fence now replaces the published batch, unless the write of a batch has failed since the last one. Accepting every storage that stays open for 5 s would hide one whose commits fail slowly. `StorageAlarmTest` has both cases.

In the real run, the shard waited 6 s for the former lease and then published for only 4 s. Counting the opening as healthy time hid a storage that opens slowly and fails after each batch, and was reverted. Now the first short session after a failure ends the outage if it worked, and a second in a row does not. That delays the alarm of a failing storage by one failure. `StorageAlarmTest` has both cases.
