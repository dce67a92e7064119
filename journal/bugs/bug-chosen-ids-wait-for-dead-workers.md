# Two dead workers delay the confirmation of chosen ids

**Found by** an independent, model-run trial of [the loss probe](bug-lost-record-with-reused-id.md). With two of five workers dead, a spool's `awaitPublication` did not return for published records.

**Cause.** The probe waits until all earlier input is planned, because a published id may also belong to an unplanned record. Two dead failure domains may hold such input.

**Failed attempt.** If one connection had acknowledged all of a spool's unconfirmed records, the spool sent a second kind of probe, which waited only until that worker's blocks were planned.
Its answer could precede the comparison of records under reused ids, and [confirmed them too early](bug-spool-confirms-pending-conflicts.md). It was undone, because a delay is better than a loss.

**Open** (`known-bugs/chosen_ids_wait_for_dead_workers.py`). If a dead worker may have acknowledged the records, no fix is possible: the live nodes have the same data whether a record was published or reused a published id.
At feature level 4, the spool waits too (`known-bugs/chosen_ids_wait_for_dead_workers_at_level_4.py`), since [omitting the wait lost records](bug-level-4-probe-confirms-unplanned-records.md).
