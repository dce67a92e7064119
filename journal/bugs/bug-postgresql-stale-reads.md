# PostgreSQL showed old totals, and omitted changes

Found by an independent, model-run test of the connectors. A former primary whose clock was set back kept answering. The view `changes` omitted the batches before a rebuild without an error.

**Causes.** The lease had no lower bound. In the view, a deleted batch looks like one without changes.

**Fix.** `get_visible_batch` also fails before the lease's start. The view and `find_changes(after_batch)` have a row for every batch number, which fails if the query selects it and the history lacks it.
A failing row for only the last deleted batch would have missed `_batch = N`.

**Tests.** `SqlViewsTest.keepsRejectsAndManifestsAfterTheHistoryIsDeleted`, which got no error without the fix, and `failsQueriesWhileTheClockPrecedesTheLease`.

**Cost.** After the primary's clock is set back, queries fail until the next renewal. Once a batch is deleted, an unfiltered query of `changes` needs `allow_incomplete_history`. The view's time grows with the number of batches.

## A function that outlasted a rollback

Another independent, model-run test found that the first `find_changes` stayed after a rollback to release 0.4, so `pg_restore --clean` could not drop the schema.

**Fix.** `SchemaUpdater` creates the functions and replaces the view only at feature level 5. **Test.** `StoredLedgerTest.addsNoObjectOrColumnBeforeTheUpgradeIsFinalized`; only the finder's script ran without the fix.

## Open: a clock that passes through the lease again

A former primary whose clock is set back answers for the 5 s in which the clock is within its last lease. Its tables and its clock are then exactly as they were during the lease, so no query can tell the two apart. No fix was built.

| Option | Why it was not built |
|---|---|
| Compare a monotonic clock | SQL has none. Reading `/proc/uptime` needs a superuser's right. |
| Have a failing query record the expiry | Readers may be read-only, and none may have run. |
| Also require a session that the server ends after 5 s of silence | It would cover a step after the expiry, but transaction poolers keep no session. |
