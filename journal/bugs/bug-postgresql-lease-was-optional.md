# A former PostgreSQL primary served old totals

**An unseen standby.** A confirmation was a lease only if the ledger had noticed a second host, a slot, a WAL sender or `archive_mode`. A standby that it never
saw, or a snapshot, left the former primary confirmed for ever. Each sign that was added had a counterexample, so the detection is deleted and every confirmation is a lease (schema format 4).

The costs on a single server: SQL needs `allow_unconfirmed` while the cluster is stopped, and a shard opens 6 s later. Skipping that wait for a new schema would be
wrong, because an empty server can replace one that still has a lease. A machine that resumes with its old clock cannot be told from one that never stopped; the manual describes it.

**An open transaction.** The lease was compared with `now()`, the start of the transaction. A `READ COMMITTED` reader got 100 records 10 s after another had seen 1,000.

| Time compared | Result |
|---|---|
| `clock_timestamp()` | A statement's snapshot hides renewals, so a join with `find_totals` would fail after 5 s. |
| `statement_timestamp()` | Right for `READ COMMITTED`. Every `REPEATABLE READ` transaction would fail after 5 s. |
| That, but `now()` where the transaction has one snapshot (chosen) | Both are right. |

**Equal timelines.** Two standbys without a shared archive both reach timeline 2. A restarted shard chose the first in the URL while the others stayed, so neither
server was confirmed. Running shards now apply the same order.

**`transaction_timeout`** of PostgreSQL 17 and later aborted a long upgrade. The ledger sets it to 0 where it exists.

**Tests.** The two expected failures of `FailoverTest` now require 55000. `needsRenewalsOnASingleServer` replaces the two tests of the detection.
Test classes in which nothing renews a lease use one of a day; `FailoverTest` and `PostgresLedgerIT` use the real one.

## A cursor failed after 5 s

Another independent, model-run test paged through a join of `find_totals` in `READ COMMITTED`. Each page failed with 55000 once 5 s had passed.

**Cause.** A cursor keeps its snapshot, which shows no renewal, but each fetch has a new `statement_timestamp()`.

**Fix.** `get_visible_batch` takes the creation time of the fetched cursor from `pg_cursors`. A new statement beside an old cursor still uses its own time.

**Test.** `SqlViewsTest.comparesTheLeaseWithTheCreationOfACursor`, whose `FETCH` failed without the fix.

**Limit.** The cursor is recognized by the statement's text. A `FETCH` after a comment, within a function or beside another statement, and the commit of a `WITH HOLD` cursor, still fail after 5 s in `READ COMMITTED`.
