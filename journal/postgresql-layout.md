# How the PostgreSQL ledger stores totals

A commit is one table row of arrays, merged into per-partition snapshots in the background, because no layout with a table row per key keeps up with 2 million changed keys a second.

## The problem

At the reference workload nearly every record changes another key, so the ledger receives about 1.9 million new totals a second, over 90
million keys. The [preliminary study](preliminary-roofline-study.md) measured 0.6 to 0.9 million indexed upserts a second, and 3 to 6 million
copied rows. The contract adds that a commit is durable but invisible, that a batch appears all at once, and that reads name a version.

## The layouts

`LayoutBenchmark` runs one merge cycle of each at a tenth of the size: 9 million keys in 100 partitions, 90 batches of 200,000 uniform keys,
then a merge. It uses 4 connections, PostgreSQL 15.18, fsync on and 2 GB of shared buffers, and checks the lookups' answers.

```sh
java -cp "$(bin/build)/*" io.tallystream.benchmarks.postgresql.LayoutBenchmark \
  upserts batch-tables arrays-sql-merge arrays-pglz arrays-none arrays-lz4
```

One run each, on a 32-core AMD EPYC VM with a load average of 35 to 48 from other work, so the CPU column is steadier than the rates.

| layout | write, M rows/s | with merge | server CPU, ns/row: write + merge | WAL, B/row | size before the merge, B/key | median lookup |
|---|---|---|---|---|---|---|
| `upserts`: COPY to a staging table, then sorted `ON CONFLICT` into an indexed table | 0.48 | 0.48 | 7,384 | 335 | 156 | 1.1 ms |
| `batch-tables`: COPY into an indexed table per batch; `CREATE TABLE AS` merges | 2.69 | 1.04 | 1,050 + 2,207 | 116 | 251 | 77 ms |
| `arrays-sql-merge`: arrays, uncompressed, merged by `DISTINCT ON` | 4.51 | 1.49 | 362 + 1,625 | 52 | 86 | 9.7 ms |
| `arrays-pglz`: arrays with the default compression, merged in the ledger node | 1.10 | 0.67 | 3,115 + 2,047 | 27 | 42 | 10.6 ms |
| `arrays-none`: the same, uncompressed | 4.94 | 2.21 | 292 + 670 | 72 | 107 | 8.2 ms |
| **`arrays-lz4`**: the same, with LZ4 | 6.04 | 2.62 | 277 + 613 | 33 | 50 | 8.0 ms |

The last three do not count the merge's CPU time in the ledger node; the whole node used 0.37 cores in the first full-size run below. I did not find
out why the two uncompressed layouts differ in WAL and size.

- Upserts would need 15 cores and 670 MB/s of WAL, although this table fits in the shared buffers and the real one would not. The upsert must
  also run inside the publishing transaction, all of it on the critical path.
- Tables per batch need 6.5 cores. A lookup plans a query over hundreds of tables, and replacing the view and dropping tables take exclusive
  locks, so one long report would stop the ledger.
- Arrays pay PostgreSQL's cost per tuple once per 2,000 keys. Plain `DELETE` and `VACUUM` are then affordable, and under MVCC no reader blocks a write.
- LZ4 halves the bytes at no measurable cost. I had expected to turn compression off. The default, pglz, costs ten times the rest of the write, so a
  server without LZ4 gets no compression.

## What the choice costs

`WHERE subscriber_id = ...` on the view cannot use an index, so lookups go through the function `find_totals`. It computes the engine's
partition hash in SQL, and runs `array_positions` over that partition's key arrays. I had planned key buckets inside each partition, but
scanning 270,000 keys takes 8 ms, so they were not built. With far fewer partitions for the same keys they would be needed.

Two ways to make the plain predicate fast were considered and not built. A directory from key to partition is again a table row per key,
3 million inserts a second while the state fills. A domain whose inlined `=` operator adds a condition on the partition works only while its schema is in
the reader's search path, and makes full scans hash every row.

## What the full-size runs found

| symptom | cause | change | effect |
|---|---|---|---|
| The server used 2.2 cores before any large merge; the layout benchmark later showed that writes need 0.6. | Presumably autovacuum's `ANALYZE`, which hashes every element of each sampled array. It was not profiled. | `SET STATISTICS 0` on the arrays | 1.05 cores at the same point of the next run |
| The table levelled off at 15.0 GB, with 7.0 GB live. | My `VACUUM (SKIP_LOCKED)` skipped the TOAST table 7 times out of 8, because a throttled autovacuum held it. A plain `VACUUM` waits, which cancels the autovacuum. | No `SKIP_LOCKED` | measured only together with the next row |
| Partitions had up to 210 unmerged batches. | The sink shared the file sink's merge ratio, which had risen to 400%. | Its own setting, at 200% | The table levels off at 8.3 GB. |

All three runs had 2 million records/s over 90 million subscribers, on the shared machine.

| run | load average | result |
|---|---|---|
| 100 s, before these changes | 32 to 51 | Exact. Visible p99 1,468 ms; SQL lookup p99 19 ms; HTTP lookup p99 71 ms. |
| 600 s, after the first change | 35 to 330 | Lost at 480 s, when another large run made the machine run out of memory. It gave no report. |
| 600 s, after all three, heaps capped at 3 GB | 145 falling to 13 | Exact. Visible p99 1,545 ms, maximum 2,995 ms; SQL lookup p99 26 ms; HTTP lookup p99 92 ms. |

In the last run `total_chunks` had 7.3 GB at 125 s, 8.1 GB at 300 s and 8.35 GB at 620 s. The HTTP lookup misses the 50 ms that the SQL function meets. I did
not profile it. One suspect is that it fetches every chunk that has the key, whole, which for a busy subscriber is nearly all of them.

## The HTTP lookup

That suspect was right. The server now finds the key's positions and returns only the slice of each array between the first and the last.
Slicing unpacks each array once, whereas one subscript per match would unpack it per match. For a job with one key field, the query also stops
at the newest chunk that has the key.

Three alternating runs at the same keys and rate per partition (1.8 million keys in 20 partitions, 40,000 records/s, 600 lookups in 60 s, half of
them for popular keys), at a load average of 27 to 88 on 32 cores. All were exact. The full size was not run again.

| `GET /v1/totals?subscriber_id=...`, p99 | run 1 | run 2 | run 3 |
|---|---|---|---|
| whole chunks | 106 ms | 98 ms | 28 ms |
| slices | 26 ms | 47 ms | 15 ms |

The plain predicate on the view stays a scan. The planner derives no condition on the partition from `subscriber_id = constant` without a
custom operator or an extension in C.

## Faults under load

`PostgresLedgerIT` is the short version. By hand: 2 shards, 100,000 records/s for 190 s, with 16 node faults (workers, the leader and ledger nodes
killed and paused, ledger disks wiped, all nodes killed). Meanwhile the server was killed 4 times, paused twice for 6 s, restarted once, and once killed and
restored from a copy of its directory. That took shard 0 from batch 89 back to 83, and it was reseeded at 95 two seconds later. All 19 million records
were counted once; the longest stall was 7.5 s. An earlier run at 250,000 records/s was exact too, but invalid, because it overlapped the memory shortage and its feed fell behind.

## Fencing and unknown outcomes

Commits take the shard's row `FOR SHARE` and compare the token, so that one group can use several connections. Fences, publishes and discards
take it `FOR UPDATE`. The sink interface was relaxed for this: `commitPartitions` is atomic for each partition, not across them.

A `COMMIT` that timed out at the client may still happen. `loadState` therefore takes the same lock, which waits for it. A session number that
each opening raises would also work, but two live processes would then fence each other forever.

`publishBatch` counts the batch's commits again, although the shard has checked them, because a failover can put new connections on a server that
lacks some. Two faults were found by reading the code, not by tests: a socket write has no timeout, so the first failure now aborts all connections; and
deleting all totals for a rebuild could outlast the socket timeout on every attempt, so it has a longer one.

## Does the conformance suite catch anything?

Both sinks passed on the first run, which proves little, so three bugs were planted in the PostgreSQL sink, one at a time.

| planted bug | failed tests, of 20 |
|---|---|
| The token is read without a lock. | 1: `acceptsNoStaleCommitAfterTheEpochIsRaised` |
| Rows take precedence over final rows. | 13 |
| History is deleted before it is archived. | 1: `keepsPinnedVersionsAndUnarchivedHistory` |

Writing the suite also showed that the Javadoc of `SinkState` was wrong: a sink that reported no heads when new, as it said, would never accept a commit.
