# A leader change discarded the expiry time of an idle cluster

**Found by** an independent, model-run test of the core.

**How it showed.** With `restartAfter(10 s)`, a key had no input for 30 s, and the leader was killed. The key's next record continued its old session.

**Cause.** Only batches logged the expiry time, and an idle cluster plans none.

**Fix.** An idle leader logs the expiry time every 2 s, in an entry that is no batch. The next leader continues from there, so each change still loses up to 2 s and a batch interval. At first, that time also shortened the following outage in `earliestArrivalMillis`, which the simulator found at seed 5199. It no longer counts there.

**Cost.** An idle cluster syncs every 2 s on each coordinator, and on each worker for its history mark. A rollback of all coordinators' disks is now a [fork](../../docs/forks.md) in an idle cluster too.

**Test.** `UnreportedInputTest.keepsExpiryTimeOfIdleClusterThroughRestarts`.
