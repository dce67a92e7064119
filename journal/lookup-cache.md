# Cached states for lookups

A lookup tested a filter for each chunk and delta of its partition, decoded every match, and asked each shard for its batch.

| Option | Outcome |
|---|---|
| The workers' warm states | Not built. They trail by up to eight batches, have no key index, and exist only for some partitions. |
| A key index on disk | Not built for states: it finds a slot, but the changed values are still spread over up to 1,024 deltas, and it costs writes without readers. [Final rows](sorted-final-rows.md), which never change, use one. |
| An indexed state in the ledger's heap, loaded and advanced by lookups | Chosen. It stays one batch behind, and `RowTracker` applies the last delta, so concurrent reads of two batches share it. |

## Figures

Eight nodes shared 4 cores of an overloaded machine: 20 partitions of 270,000 keys, 100 ms batches, 40,000 records/s, and 256 connections. Each row is one run, with exact totals at its end. The lookups' answers were not compared; `StateChangelogTest` does that.

| Version | Lookups/s | p99 | Served of 20,000/s offered | Three times 5 s after a close |
|---|---:|---:|---:|---|
| Before | 2,498 | 247 ms | 2,869 | 1,667, 1,703, 1,556 |
| Cache, and one query of the shards per confirmed view | 18,554 | 32 ms | 19,966 | 5,675, 9,117, 5,063 |
| Also 16 lookups per task, a pause of 1 ms between busy confirmations, and less decoding of final rows | 14,370 | 51 ms | 19,277 | 5,942, 8,631, 4,396 |

The target of 50,000 a second at 20 ms is missed. The last three changes showed no gain, although the machine's other load differed between the runs. A lookup still costs about 130 µs of the ledger's CPU, which was not profiled. After a close, the likely cost is the unsorted deltas of final rows.
