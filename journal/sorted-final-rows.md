# Sorted final rows

Lookups built a Bloom filter for every chunk of final rows, 1.6 bytes a row, and nothing evicted them. An export of one period read all periods.

Final rows are now runs of one calendar month, sorted by the hash of the partition key, in blocks of 256 rows. The heap has a descriptor per run, with the range of each key field, and a bounded cache of block indexes.

| Option | Outcome |
|---|---|
| Evict the filters | Not built: a miss decodes every month. |
| A run per period | Not built: with 28 cycle days, a subscriber's lookup reads 28 blocks per month. |
| A run per month, merged by size | Chosen. A row is rewritten a logarithmic number of times, no longer once. |

Unsorted chunks, from formats 1 to 3, a rebuild or a bootstrap, stay readable. They are converted from the front, one durable change at a time.

The first version limited a merge by the heap of its keys alone. With `-Xmx80m`, billing then stopped in month 3, where the old code reached 24. The limit now counts the decoded rows too.

## The stall after a lost ledger disk

With 24 months of 270,000 keys in each of two partitions and `-Xmx80m`, the old code lost a ledger disk. Both ledger nodes exited with `OutOfMemoryError`, so billing stopped. A standby fetched all final rows of a partition, about 57 MB, in one response. It now fetches one key range of one month at a time.
In the same run, the repair then took 5.6 s, billing stalled for 0.5 s, and the totals were exact.

## Heap

Eight partitions of 270,000 keys a month, with lookups and `-Xmx80m`, completed 21 months with exact totals in one run. Release 0.3.0 exited in months 13 and 19.

| Closed months | 1 | 6 | 12 | 18 |
|---|---:|---:|---:|---:|
| Live heap of 0.3.0, MB | 13 | 28 | 38 | 48 |
| Now, MB | 13 | 18 | 21 | 22 |

With the same input rate on only two partitions, lookups still exhausted that heap in month 6, in three runs. They preceded the limit on sorting above, and were not repeated. Replaced runs also leave more garbage: 262 MB of files instead of 114 MB after 24 months, although the old code had merged only some of its deltas.
