# Recovery stays pure lineage, with a standby behind a setting

Replaying up to 30 s of lineage on the survivors fits the stall budget at 2 million records/s, so the default pays nothing per batch for recovery.

## The problem

When one of 8 workers dies, 11 million keys must be rebuilt within about a second. Lineage replay scans every block since
the oldest lost checkpoint: 60 million records, of which an eighth matter.

## Options

| design | steady cost | work at failure | built |
|---|---|---|---|
| **lineage**: holders map again, filtered | none | scan 60M records, load 11M keys, apply about 4M rows | yes, the default |
| **warm standby**: a second attempt of the partition | its reduce CPU, memory and ledger write again | none | yes: `standby_partition_percent` |
| retained slices | about 12 B per record for 30 s (0.7 GB at 2M/s, 2 GB at peak) | no scan, except the dead worker's own ranges | no |
| changelog beside the checkpoint | two more copies of every output row, sent and synced | load and apply | no |

Three things make lineage cheap enough. New owners are chosen among the holders of the checkpoint, so loading is local and
spread over all survivors. All lost partitions share one scan of each batch. And a replayed batch produces no output.

A standby fed with output rows was rejected on paper, because it works only for jobs whose state equals their output. A second
attempt works for every job and needed no new mechanism.

## Measurements

Longest stall including the 1 s interval, 90 million keys, 2 million records/s from 4,000 sites, one run on a machine at
load 55: worker killed 1,748 ms; worker paused 1,308 ms; 44 million records queued after 20 s with no coordinator were
visible 2.9 s after their restart. [target-measurements.md](target-measurements.md) has the repeated runs.

Retained slices and a changelog were not built, so their columns are estimates.

## Full or incremental checkpoints

Checkpoints are full images. In one 30 s round at 2 million records/s, 60 million records touch about 40% of the 90 million
keys (computed for the Zipf 0.5 distribution, not measured), so an increment would save a little over half the bytes, add a
dirty bit to every update, and make recovery read a chain. Full images cost 0.08 cores in the log threads and about 0.06 in
encoding. Incremental checkpoints were not built; they would pay for large, mostly idle state.
