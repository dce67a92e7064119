# `state_memory_full` outlasted its cause

**Found by** independent, model-run tests of jobs and of billing.

**How it showed.** Input stayed refused after every key had expired. A refused load of 7.5 million rows doubled the state, and input was refused from then on.

**Cause.** Only a batch frees keys, and refused input causes none. Workers dropped the rows of an incomplete load only at the next load.

**Fix.** The leader plans empty batches while that alarm is raised. A failed `job load` logs an abort, and the leader aborts a load that an upgrade has ended or that has been idle for 10 minutes.

Expiry time also runs during the alarm, until a worker has refused any input. Letting it run again after some quiet seconds was not chosen, because a sender may retry after any delay. A model-run check showed that a restarted worker forgot its refusal, and a count of 100 restarted. A worker that starts or is unreachable during the alarm, or a new leader, now counts as a refusal, and the leader remembers it until the alarm ends.

An independent, model-run test of the operator's tools found that a waiting backlog made each of those empty batches trigger the next: 816 in 10 s. Only a batch with records does that now (`LeaderFaultsTest.plansOneBatchPerIntervalWhileABacklogWaitsForStateMemory`).

**Still open, and no fix is possible while the state is in the heaps.** After a refusal, keys that have not yet expired stay, because [their records may wait at the sites](bug-034-refused-input-expires-state.md). For any key, take two runs that differ only in whether a refused sender holds a record for it behind the refused frame. The cluster sees the same in both. If it drops the key, one run restarts a total. A reject would not help: it needs the key in memory, and no correction brings the dropped state back. Reading all waiting records first would tell the runs apart, but their keys need the memory which is lacking, so a reserve only moves the limit.

The stop loses nothing, and the operator can end it in two ways, both tried on real processes. Larger heaps kept a total. An upgrade from `restartAfter` of an hour to 10 s let input resume within 3 s, and restarted the idle keys.

**Tests.** `StateMemoryTest.expiryTimeRunsWithFullMemoryUntilASenderIsDeferred` and `stopsExpiryTimeAfterAWorkerRestartsWithFullMemory`, `LeaderFaultsTest.plansBatchesWithoutInputWhileStateMemoryIsFull`, `JobRegistryTest.abortsOnlyTheNamedLoad` and `LeaderCommandsTest.abortsLoadWhoseCommandHasStopped`.
