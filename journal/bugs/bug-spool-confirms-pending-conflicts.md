# A spool confirmed records whose comparison was pending

**Found by** an independent, model-run trial of [the probe for one connection](bug-chosen-ids-wait-for-dead-workers.md).

**How it showed.** `awaitPublication` returned for 100 records under reused ids. Both disks with their block were then lost, which exceeds the fault model. The records were in no total and no reject, and the spool resent nothing.

**Cause.** The leader answered that probe after the batch that excluded the block. The rejects are in a later batch, which commits the comparison.

**Fix.** That probe is removed. The remaining one waits for all earlier input.

**Test.** `regressions/spool_confirms_pending_conflicts.py`.

**Cost.** Chosen ids are again unconfirmed while workers of two failure domains are unreachable.

**Limit.** By reading, the remaining probe does not await the comparison either; no run has shown that. Holding its answer while a queried id is pending was considered, and not tried:
a pending record whose block is lost might then hold every query of its worker, including those that make the spools resend.
