# `state_memory_full` outlasted its cause

**Found by** independent, model-run tests of jobs and of billing.

**How it showed.** Input stayed refused after every key had expired. A refused load of 7.5 million rows doubled the state, and input was refused from then on.

**Cause.** Only a batch frees keys, and refused input causes none. Workers dropped the rows of an incomplete load only at the next load.

**Fix.** The leader plans empty batches while that alarm is raised. A failed `job load` logs an abort, and the leader aborts a load that an upgrade has ended or that has been idle for 10 minutes.

Expiry time also runs during the alarm, until a worker has refused any input. Letting it run again after some quiet seconds was not chosen, because a sender may retry after any delay. A model-run check showed that a restarted worker forgot its refusal, and a count of 100 restarted. A worker that starts or is unreachable during the alarm, or a new leader, now counts as a refusal, and the leader remembers it until the alarm ends.

**Still open.** After a refusal, keys that have not yet expired stay, because [their records may wait at the sites](bug-034-refused-input-expires-state.md). Only applying the waiting records shows which keys are idle, and that needs the memory which is lacking. A reserve for them would only move the limit. Expiring anyway would restart totals, which is worse than a stop with an alarm.

**Tests.** `StateMemoryTest.expiryTimeRunsWithFullMemoryUntilASenderIsDeferred` and `stopsExpiryTimeAfterAWorkerRestartsWithFullMemory`, `LeaderFaultsTest.plansBatchesWithoutInputWhileStateMemoryIsFull`, `JobRegistryTest.abortsOnlyTheNamedLoad` and `LeaderCommandsTest.abortsLoadWhoseCommandHasStopped`.
