# Deferred input of a later period blocked `period close`

**Found by** an independent, model-run trial of [the limit on a partition](bug-partition-exhausts-worker-heaps.md). At `partition_too_large`, the close that would free the state timed out.

**Cause.** The close waited for all acknowledged input, although only records before the period's end can change its totals.

**Fix.** The command passes that end to the leader, which compares it with the earliest event time of the backlog, as it does for the watermark. If none is earlier, the close proceeds. A leader of release 0.4 ignores the parameter.

**Tests.** `regressions/later_backlog_permits_period_close.py` timed out without the fix. It also requires that the close of the backlog's own period is refused, and that its records become no adjustments. `InputProgressTest` has a case.

**Still open.** The close still waits in these cases, until the heaps are raised or `--skip-pending` is given.

| Case | Why |
|---|---|
| A deferred record is within 10 s after the period's end (`known-bugs/large_partition_blocks_period_close.py`, which the fix therefore does not pass). | Stored blocks have a run's earliest event time only if it is over 10 s before the latest. |
| A deferred record belongs to the period. | No fix is possible: the final totals need it, and billing it needs the heap that the limit protects. |
| The leader has not fetched the runs of the whole backlog, or the job's minimum event time is before 2001. | The earliest event time is unknown. |
| The job is `session-totals`. | A record's event time does not determine its period. |

`expireAfter` waits too, because any deferred record may belong to a key, and the leader knows no keys.
