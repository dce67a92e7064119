# `state_memory_full` outlasted its cause

**Found by** independent, model-run tests of jobs and of billing.

**How it showed.** Input stayed refused after every key had expired. A refused load of 7.5 million rows doubled the state, and input was refused from then on.

**Cause.** Only a batch frees keys, and refused input causes none. Workers dropped the rows of an incomplete load only at the next load.

**Fix.** The leader plans empty batches while that alarm is raised. A failed `job load` logs an abort, and the leader aborts a load that an upgrade has ended or that has been idle for 10 minutes.

**Still open.** Keys that have not yet expired stay, because [expiry time stops while input is refused](bug-034-refused-input-expires-state.md). Letting it run would restart totals whose records wait at the sites, which is worse than a stop with an alarm. The first case therefore still needs more memory.

**Tests.** `LeaderFaultsTest.plansBatchesWithoutInputWhileStateMemoryIsFull`, `JobRegistryTest.abortsOnlyTheNamedLoad` and `LeaderCommandsTest.abortsLoadWhoseCommandHasStopped`.
