# The end of a windowed backlog exhausted the workers' heaps

**Found by** an independent, model-run test of the core.

**How it showed.** An outage's backlog had 6.3 million new keys in one window. The state reached 75% of three heaps of 220 MiB, and workers exited. A larger backlog stopped cleanly.

**Cause.** The limit on state applied only while the backlog was long. Its last records were planned like those in flight at an ordinary refusal, but since [an earlier fix](bug-sliding-peak-stops-billing.md) they could start from 60% of the heaps instead of 40%.

**Fix.** `BacklogGuard` remembers that an outage's windowed backlog has met the limit. The check of each step against 60% of the heaps then holds until that backlog is empty or input is admitted again.

**Failed attempt.** Checking that end against 70% still ended a worker, in two of two runs.

**Cost.** Such an end waits for workers or heap, even if it would just have fitted: in an independent, model-run test, a backlog of 5 million keys that had been billed in 3 s now stopped. A leader that is elected when the backlog is already short does not know of it, and plans it as before.

**Test.** `LeaderFaultsTest.stopsTheEndOfAWindowedBacklogUntilAStepFitsTheHeaps`.
