# Two dead workers delayed the confirmation of chosen ids

**Found by** an independent, model-run trial of [the loss probe](bug-lost-record-with-reused-id.md). With two of five workers dead, a spool's `awaitPublication` did not return for published records.

**Cause.** The probe waits until all earlier input is planned, because a published id may also belong to an unplanned record. Two dead failure domains may hold such input.

**Fix.** If one connection has acknowledged all of a spool's unconfirmed records, they are in that worker's blocks. The spool then sends a connection probe. From feature level 5, the worker names every block that it has appended,
and the leader answers once all of them are planned. On any other connection, the client sends the former probe. Nodes of release 0.4 treat both alike.

**Tests.** `regressions/chosen_ids_are_confirmed_with_dead_workers.py` was an expected failure before. `SpoolTest.sendsAConnectionProbeOnlyOnTheConnectionOfAllAcknowledgements` covers the choice of the probe.

**Cost.** One reserved id and one optional field. A block that was never acknowledged and is never planned makes its worker's probes wait as before.

**Still open** (`known-bugs/chosen_ids_wait_for_dead_workers.py`): a spool that has changed its connection, or was opened with unconfirmed records. It does not know which worker acknowledged them.
If that was a dead one, no fix is possible: the live nodes have the same data whether the record was published or reused a published id.
At feature level 4, every spool waits (`known-bugs/chosen_ids_wait_for_dead_workers_at_level_4.py`), since [omitting the wait lost records](bug-level-4-probe-confirms-unplanned-records.md).
