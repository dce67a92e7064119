# `fully_replicated` was true while a bad sector hid the only copy

An independent, model-run check of storage showed it. Two workers acknowledged 100 records without a leader. One returned on an empty disk, and the other with an unreadable page. `fully_replicated` became true, so the runbook allowed discarding the disk with the only copy.

The leader waited only if two domains had read errors. It did not combine one such domain with another's lost disk.

A worker that starts without a `history` file now stores and reports that until it is reconciled. Beside an incomplete scan, its domain counts as unreadable, and `disk_unreadable` says to keep the disk.

The cost: after this double fault, `fully_replicated`, the watermark, closes and drains wait until the page is readable or the operator has replaced it with zeros.
Counting every restarted worker would also cover a rolled-back or corrupt second disk, which is outside the fault model. It was not chosen, because a power loss with one bad sector would then need an operator.

`ReadErrorsTest.reportsIncompleteRepairWhileBadSectorMayHideTheOnlyCopy` fails without the fix.

## A rolled-back or corrupt second disk

Both reproduced in the simulator. `ReadErrorsTest.reportsIncompleteRepairBesideRolledBackOrCorruptDisk` was an expected failure until [the bad sector alone kept the status false](../untrue-status.md). Evidence of the second damage was not used. A rollback to a time after the last poll looks like a plain restart. Corruption is detected, but each start finds it again while its file exists, so counting it would stop a cluster for damage that was repaired long ago. Telling the two apart needs a new stored marker and a new field in the reports.
