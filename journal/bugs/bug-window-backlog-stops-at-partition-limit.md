# A windowed backlog stops at the limit on a partition's state

**Found by** an independent, model-run trial of the fix that added `partition_too_large`, which caused it.

**How it shows.** After a ledger outage, the backlog's windows took one partition to the limit, and billing stopped at 6.1 of 6.5 million records with that alarm. Nothing is lost, and larger heaps end the stop.

**Cause, from reading.** The unplanned input holds the watermark, so no window closes and the state never shrinks.

**Fix.** The [limit](bug-partition-exhausts-worker-heaps.md) no longer applies to a job with windows. The backlog was then billed in full. Such a job's partition can still exhaust a heap, as one run without the limit did.

**Test.** `LeaderReduceLimitsTest.plansInputForALargePartitionOfAJobWithWindows`. The trial's script is `known-bugs/window_backlog_stops_at_partition_limit.py` in commit `42b3f7c6`.
