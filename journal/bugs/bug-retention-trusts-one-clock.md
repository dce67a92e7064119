# One wrong clock made retention delete recent batches

Two independent, model-run tests stepped the leader's clock forward by more than `archive_retention_millis`. Within a minute, retention deleted batches that were
seconds old, although the cluster had raised `clock_wrong`.

`RetentionScheduler` subtracted the retention from the leader's wall clock, with which the leader also stamped manifests and backups. It now uses the earliest of
plan time, the coordinators' agreed clocks and the workers' clocks, and skips a round without agreement. A new leader waits for one round, until it knows those
clocks. Stamps are plan time, and a manifest counts as no older than its batch's plan, which covers the stamps of release 0.4 and of a restore.

`RestoreTest.keepsUnexpiredBatchesWhenTheLeadersClockJumps` and `ArchiveRetentionTest.takesNoAgeFromAClockThatWasBehind` show it. Deletion starts up to a minute
later after an election.

The later first round exposed a flaw of the simulator's thread pool: it queued a manifest's write behind a retention round of 3 s while seven threads were idle,
which raised `archive_unavailable`. A real pool does not do that, and the simulated one now prefers a thread that is not blocked.
