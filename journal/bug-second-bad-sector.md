# A second bad sector stopped closes and drains

Found by an independent, model-run test of the core. One worker started with an unreadable page in its block log, and repair finished. When a worker of another domain later did the same, `fully_replicated` stayed false, `period close` failed and `remove-worker` hung.

Two domains with an incomplete scan may hide an acknowledged block, so the leader waits. But a worker reported its incomplete scan for ever, and kept the file for every later start to scan again.

The leader now tells a worker when it is reconciled and repair is complete. Nothing depends on the hidden records from then on, so the worker clears the error, and the file is summarized or deleted like any other. The command names the worker's start, so a late one cannot clear a later start's error.

`ReadErrorsTest.repairsBadSectorsThatTwoDomainsFindInTurn` shows it.
