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

## A clock that passes through the lease again

A former primary whose clock was set back answered for the 5 s in which the clock was within its last lease. Its tables and its clock were then exactly as during the lease.

**Fix.** `LeaseExpiryRecorder` keeps a statement running on the server, which outlasts its connection and sets an expired lease to `-infinity`. Release 0.4 stores that value too, so it works at every feature level.

| Option | Why it was not built |
|---|---|
| Compare a monotonic clock | SQL has none. Reading `/proc/uptime` needs a superuser's right. |
| Have a failing query record the expiry | Readers may be read-only, and none may have run. |
| Also require a session that the server ends after 5 s of silence | Queries would fail at each restart of a ledger node, which the lease now bridges. |

**Test.** `FailoverTest.erasesAnExpiredLeaseAfterItsSinkIsClosed`. Only the finder's script, with a real clock step, ran without the fix, and failed.
A second reader found the unit test weaker than that script, which is now `regressions/stepped_clock_reenters_postgresql_lease.py`. A trigger copies each lease, so that it need not read the last one before its erasure.

**Cost.** One more connection for each shard, with two small statements every 250 ms.

**Open** (`known-bugs/stepped_clock_prolongs_postgresql_lease.py`). The server's sleeps and timeouts follow its wall clock, so a step before the lease has expired delays the erasure too.
So does an abandoned transaction that has locked the shard's row. Behind a pooler the statement does not run, because its session state would reach other clients.
