# PostgreSQL showed old totals, and omitted changes

Found by an independent, model-run test of the connectors. A former primary whose clock was set back kept answering. The view `changes` omitted the batches before a rebuild without an error.

**Causes.** The lease had no lower bound. In the view, a deleted batch looks like one without changes.

**Fix.** `get_visible_batch` also fails before the lease's start. PostgreSQL has no monotonic clock, so such a server still answers for the 5 s in which its clock passes through the lease again.
`find_changes(after_batch)` fails if a batch is missing. The view cannot: it does not know a query's range, and a failing row for deleted batches would break every unfiltered query.
Each shard replaces both functions when it opens, so the format stays 4.

**Tests.** `SqlViewsTest`.

**Cost.** After the primary's clock is set back, queries fail until the next renewal.

**Open.** Another independent, model-run test found that `find_changes` stays after a rollback to release 0.4 and depends on the view `changes`, so `pg_restore --clean` of that release's dump fails. No fix was tried.
