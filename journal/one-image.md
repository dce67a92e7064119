# The reducer's image is the checkpoint and the ledger's state

The ledger's CPU fell by 15% in one pair of runs. **Disk bytes did not fall:** an image still has five copies, and increments are gone.

## Problem

Checkpoints and the ledger's images had separate formats and encoders. A shard's primary and standby each replayed the changelog to build what the reducer held in memory.
That merge needed the whole partition in the ledger's heap.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Format | The checkpoint's row groups; the changelog's steps | Steps, which the ledger already stores and reads without the job. A chunk groups about 1 MiB of them, and the ledger splits it without decoding a row. |
| Increments | Keep them as update steps; delete them | Deleted, since the ledger has the changelog. They had saved 16% of the bytes with [rounds of 30 s](incremental-checkpoints.md), which other sinks still use. |
| Which images the ledger stores | All; those near a merge's threshold | From 70% of it. Merges wait for twice the threshold, so a declined image is followed by an accepted one in time. Calculated, not tuned. |
| A state above the ledger's heap | Rely on reducers' images; replay ranges of slots | Ranges, since scans need them too. Undoing the removals on a bit set finds the rows that end in a range. Each range reads all changes again, and verifies no digest. |
| Counting the ledger's copies toward a release | | Not built. A rebuild or a standby's bootstrap discards its images, and neither repair nor lineage can read one from the ledger, so redundancy would fall. It would save about 4 bytes per record, by calculation. |
| Direct I/O in the ledger | | Not built or measured. The commit log makes one write per record, which must be grouped first, and standbys and warm states read it from the page cache. |

## Measurements

`peak.json` scaled to 4 CPUs with the feed: 3 workers, 2 ledger nodes, 100 partitions, 6 million keys, 1.4 million records/s for 60 s.
One run a row on a busy machine, all exact. The second build also has unrelated changes.

| Build | ledger cores | all cores | disk bytes per record | network bytes | merges; received images | visible p99, ms |
|---|---|---|---|---|---|---|
| `dba0b4f9` | 0.446 | 1.283 | 41.7 | 33.4 | 215; 0 | 1,272 |
| One image | 0.379 | 1.206 | 42.8 | 36.1 | 53; 168 | 1,393 |
| `dba0b4f9`, PostgreSQL, one shard | 0.337 | 1.104 | 32.2 | 33.1 | | 1,465 |
| One image, PostgreSQL, one shard | 0.341 | 1.077 | 33.1 | 33.6 | | 1,324 |

## What went wrong

The first test of ranges allowed 256 bytes of heap, and ran for over ten minutes: each range of final rows replays every range of the state.
A real partition pays that product too if both its final rows and its state exceed an eighth of the heap.

The reducer still holds one encoded image until its holders have it, and a bootstrap sends a whole state in one message.
