# One bad sector kept `fully_replicated` false

**Found by** an independent, model-run check of the manual against the promise of repair without an operator.

**Cause.** The sector may hide an acknowledged block whose other copy was rolled back without evidence, so [every such sector counted](../untrue-status.md) until the disk was replaced.

**Fix.** A disk is rolled back only while its worker is stopped. The leader notes each worker's incarnation whenever all disks are intact and repaired (`DiskContinuity`).
If the other domains still have those incarnations after the repair, and have lost no block, they list every hidden one. From feature level 5, the worker then stores a marker, so later leaders and starts agree.
The file and the alarm `disk_unreadable` stay. With `single_copy`, nothing changes.

**Tests.** `regressions/bad_sector_is_repaired.py` was an expected failure before. `ReadErrorsTest.restoresFullReplicationBesideBadSectorsWhileOtherDomainsRun` also restarts the leader afterwards.
Three cases of `ReadErrorsTest` and `regressions/scrub_refuses_bad_sector.py` required the former behaviour. They now restart the leader with the worker, and keep their assertions.
`ReadErrorsTest.repairsWorkerWithBadSectorInEveryFileUnderOneLeaderAndKeepsItsBlockFile` and `regressions/bad_sector_is_repaired.py` run their former faults.

**Cost.** Two optional fields and one empty file for each affected log file.

**Still open** (`known-bugs/bad_sector_blocks_full_replication.py`): the leader or a worker of another domain restarts before the marker is stored.
After a restart of workers in two domains without a leader, no fix is possible: the readable bytes are the same as after the rollback in `ReadErrorsTest.reportsIncompleteRepairBesideRolledBackOrCorruptDisk`, where the status must stay false.
If only the leader has changed, logged incarnations would decide it. That needs a new entry of the metadata log, and was not built.
