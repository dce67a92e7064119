# A second bad sector stopped closes and drains

Found by an independent, model-run test of the core. One worker started with an unreadable page in its block log, and repair finished. When a worker of another domain later did the same, `fully_replicated` stayed false, `period close` failed and `remove-worker` hung.

Two domains with an incomplete scan may hide an acknowledged block, so the leader waits. But a worker reported its incomplete scan for ever, and kept the file for every later start to scan again.

The leader now tells a worker when it is reconciled and repair is complete. The worker stores a marker, and no longer reports an incomplete scan for that file. The file and the alarm stay. The command names the worker's start, so a late one cannot clear a later start's error.

**A failed attempt** also gave up the file at that point. An independent, model-run check then lost 100 of 200 records: their other holder had been emptied, and the page became readable again after the file was deleted. Complete repair says nothing about blocks that no inventory lists.

`ReadErrorsTest.repairsBadSectorsThatTwoDomainsFindInTurn` shows the bug, and `keepsFileWithBadSectorAfterRepair` the attempt's.
