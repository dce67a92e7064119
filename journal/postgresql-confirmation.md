# A PostgreSQL ledger names its own copy of the data

One row identifies a copy of the ledger by the server's start time and the row's own `xmin`; every transaction of the ledger and every SQL view checks
it, so restarts, failovers and restores need no separate handling.

Format 3 added [a lease](bugs/bug-042-former-primary.md), [the database's OID](bugs/bug-043-template-and-old-snapshot.md) and [digests](bugs/bug-postgresql-zeroed-page.md).

## The problem

Trials of release 0.1 against PostgreSQL 15 and PgBouncer 1.18 showed:

| event | result |
|---|---|
| Failover to a lagging replica | `totals` answered with batch 34 after 38; a closed period lacked up to 50,000 records. |
| `pg_restore --clean -1` under an idle cluster | SQL stayed at batch 38 and the cluster at 40 until the next record, 25 s later. |
| `pg_restore --clean` under a running ledger, 3 million keys | 10,210 old totals over HTTP and 7,147 in SQL. The shard reseeded while old chunks were loading. |
| One flipped bit | 123,456,789 bytes became 4,418,424,085. |
| A rebuild | `rejects` went from 7 rows to 0, and `manifests` from 38 to 0. |
| A transaction pooler, two clusters | A record was published in the other cluster's schema. |
| A stopped backend during COPY over TLS | The writer and the thread that aborted it both hung after 40 s. |
| A silent client inside COPY | It held the shard's row after 45 s, and each retry left a waiting backend: 13 at `socketTimeout=3`. |
| An idle connection closed by the server | 196 of 200 reads got 503. |

## Recognizing another copy

Only the last option was built; the others fail a case by construction.

| option | misses |
|---|---|
| A lease that the ledger renews | A stopped cluster becomes unreadable, and a promoted replica is trusted until the lease ends. |
| An unlogged table | A dump contains its rows, and a clean restart keeps them. |
| The timeline and the system identifier | A restore into the same server, and a disk snapshot. |
| The start time alone | A restore into the running server. |
| **The start time, and `xmin` compared with the transaction id stored in the row** | A snapshot of a running machine with its memory, until the ledger has reconnected and caught up. |

The ledger reads the row in the round trip that starts each transaction. A shard confirms the copy when its HTTP reads resume, which already
required the leader's logged batch. The price is that a standby or a retired schema needs `tallystream.allow_unconfirmed`.

A restore has two races with a running ledger. If the restore creates the tables first, the shard waits for the primary keys and triggers, which come
last. If the shard creates them first, a trigger refuses the restore's rows.

## Checksums

A CRC computed by the ledger cannot be verified in SQL, so the views would still show a flipped bit. A generated column is computed again by a
restore, which would bless a damaged dump. A row trigger stores `hash_array_extended` of each array, and readers verify the arrays that they use.

Measured on 360,000 keys in 4 partitions, three alternating runs, on a 32-core machine with a load average of 48. The two schemas held 132 and 182 chunks of
0.97 and 1.08 million rows, so the comparison favours format 1.

| | format 1 | format 2 |
|---|---|---|
| `find_totals`, mean of 200 | 14, 16, 16 ms | 28, 32, 37 ms |
| A scan of `totals` | 421, 544, 407 ms | 834, 418, 422 ms |
| Reading and hashing four arrays of 1.08 million rows | | 68, 106, 68 ms |

At 63 ns a row, hashing 2 million rows/s takes 0.13 cores of the server, and merges hash them again. The full-size run was not repeated.

On damage the shard truncates all tables, because `DELETE` would read the damaged page again, and the cluster's usual rebuild follows.

## Poolers and silent servers

Refusing transaction mode would need a way to tell it from session mode, and there is none. A pooler of either kind shows in the process id of the
login, so behind one, settings are local to the transaction and no statement is named. Direct connections keep binary results.

A shorter `socketTimeout` would end legitimate merges, and covers no blocked write. TCP keepalives stop while data is unacknowledged, and a paused
server's kernel answers them. A watchdog therefore runs an empty transaction twice a second with a timeout of 5 s, and closes the plain sockets under TLS.

Requiring UTF8 would have refused existing ledgers, and the SQL_ASCII databases that `initdb` creates in the C locale. Other encodings get a
`decode_string` that escapes what they cannot hold.

## Refilling the audit views

Copying forward from the oldest batch would write far more than the sink retains: the audit trail stores runs compacted, and SQL does not. The
shard copies backward until the sink's limit, in the background, and only the three audit views fail meanwhile.
