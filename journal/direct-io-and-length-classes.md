# Direct I/O and length classes

Direct I/O for the workers' logs saves 0.2 to 0.45 cores once released blocks are retained; length classes save 4 to 5% of the bytes at no measurable cost.

## The problem

0.1 wrote 90 bytes per record to disk and sent 64. A study of those bytes found two things to fix before any redesign:

- The kernel charges a whole page-cache folio for each synced write into it, 12 bytes per record, and filling fresh page cache costs 1.9 to 4.7 ns a byte on a
  virtual machine. 0.1 avoided most of that by recycling log files. [Retaining released blocks](duplicate-proof.md) ends the recycling until the retention is full.
- A packed column gives every value the width of its largest, and volumes and totals are heavy-tailed.

The feed also flattered every encoding: the uplink was exactly 15%, event times were evenly spaced, and totals were minutes old. `tuvara-realistic.json` varies and ages them.

## Each change by itself

`tuvara-realistic.json` at 2 million records/s with 90 million keys, but 4 workers and 2,000 sites, for 90 s after a 60 s warm-up. Three 8-core machines each ran all
three builds, in rotating order. Only the manifests were checked in these runs.

| build | cores on each machine | disk bytes per record | network bytes per record |
|---|---|---|---|
| buffered, plain columns | 2.21, 2.05, 1.57 | 86.9, 87.2, 86.6 | 70.1, 70.2, 70.0 |
| direct I/O | 1.76, 1.84, 1.36 | 84.4, 84.6, 84.2 | 70.1, 70.1, 69.9 |
| also length classes | 1.70, 1.87, 1.35 | 81.4, 81.2, 81.3 | 66.3, 66.2, 66.3 |

I expected direct I/O to save 12 bytes and little CPU. It was the reverse: without recycled files there was little folio accounting to remove, and much page cache to fill.

**Direct I/O** covers the block and checkpoint logs. Transfers cover whole pages, so the file keeps its last page in memory and writes it again with the next append.
The 28-byte end marker that follows each sync stays there too, because writing it would double the writes. A killed worker thus loses the marker, as it would with the power.
Reads are direct as well: mixing them with buffered ones could serve a stale page. A recovery therefore reads its blocks from the disk.
The ledger and the metadata log stay buffered, since lookups reread recent commits.

**Length classes**, one thread, on a busy machine, the best of 150 passes:

| column | values | plain: bits; ns to encode, decode | length classes |
|---|---|---|---|
| volumes | 50 | 24.7; 4.3, 1.2 | 21.8; 14.5, 2.7 |
| | 250 | 26.4; 1.4, 0.8 | 19.7; 6.3, 2.1 |
| | 2,000 | 28.4; 1.2, 0.8 | 19.4; 4.5, 1.9 |
| Zipf counts | 2,000 | 12.5; 1.2, 0.8 | 4.1; 4.4, 2.0 |
| aged totals | 2,000 | 46.0; 1.5, 0.8 | 37.8; 4.7, 2.0 |

Choosing a format costs about 500 ns a column, so columns below 96 values stay plain. That leaves out the sites' 50-record frames, and so the blocks.
A prototype that also converted frames at the receiver, and chose among more formats, saved a quarter of the bytes on the unaged feed for 0.3 cores.

## What is left

Over a whole run the last build wrote 37 bytes per record of blocks and 31 of checkpoints, and the rest in the ledger. Checkpoints gained under 1 byte: the feed's sweep
stores subscribers in order of popularity, so neighbouring totals are alike and the plain layout is already tight. Production would have them in random order.
The target of 48 bytes needs commits and checkpoints as slots and deltas, which a model put at 5.4 bytes a row against 17; no encoding of whole totals gets near.

Sections keep their record index, 2.3 bytes a record. Rejects and quarantines in a reducer name their record by it.
