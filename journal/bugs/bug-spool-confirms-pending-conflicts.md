# A spool confirmed records whose comparison was pending

**Found by** an independent, model-run trial of [the probe for one connection](bug-chosen-ids-wait-for-dead-workers.md).

**How it showed.** `awaitPublication` returned for 100 records under reused ids. Both disks with their block were then lost, which exceeds the fault model. The records were in no total and no reject, and the spool resent nothing.

**Cause.** The leader answered a probe after the batch that excluded the block. The rejects are in a later batch, which commits the comparison. The probe for one connection was merely answered sooner.

**Failed attempt.** Removing that probe made the trial's script pass. The remaining probe still confirmed records that were pending for 60 s beside a dead worker.

**Fix.** For a query with a probe, the leader lists the pending records under its ids once. It answers after their outcomes are published and archived. The probe for one connection stays removed, because it was not tested with this wait.

**Tests.** `regressions/spool_confirms_pending_conflicts.py` failed with the probe for one connection, and `regressions/spool_confirms_records_awaiting_dead_worker.py` failed without the wait.

**Cost.** Chosen ids are again unconfirmed while workers of two failure domains are unreachable. A pending comparison delays all publication queries of the asking worker, by 60 s if an unreachable worker may have the original.
If the pending record's block is lost, they wait for as long as `blocks_missing` stops billing. Each such query scans the leader's pending ranges once.
