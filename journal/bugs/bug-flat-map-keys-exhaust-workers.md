# A flatMap's new keys exhaust the workers' heaps

**Found by** an independent, model-run test of the core. Commit `cb435ba5` has the bug too.

**How it shows.** A job with 20 rows per record and 60 windows per row received new keys. Its state reached 669 MiB in three heaps of 256 MiB, and the workers ran out of heap again after each start. Nothing was lost.

**Cause.** The [weight of an unpublished record](bug-new-keys-exhaust-workers.md) counts its windows, but not its rows. Workers report only the map output's bytes per record.

**Failed attempt.** Counting one row per 8 of those bytes still ended in 594 MiB, `job_error` and a worker's exit: these rows are packed into about 3.5 bytes. A smaller divisor would overrate jobs with wide rows many times, and too high a weight has [stopped billing before](bug-sliding-peak-stops-billing.md). The likely fix is a row count in the workers' reports, which changes the protocol.

It is [fixed](../spilling.md#a-flatmaps-keys); see `regressions/flat_map_keys_exhaust_workers.py`.
