# The audit trail is derived after the publish, and every copy is the same store

Manifests, rejects and final rows are copied from the sink off the critical path, compacted against a cumulative state, and replicated by one symmetric page protocol.

## The problem

A reseed rebuilds totals from the workers, but not manifests, rejects or final rows, so these need a second copy before input is released.
They are also large: a reference batch has 40,000 runs, which at an estimated 16 bytes each would be 55 GB a day.
And `audit reconcile`, `gaps` and `record` ask about all batches ever, which must not mean reading them all.

## Where the trail is written

These were weighed by reasoning, not built.

| option | why not, or why |
|---|---|
| In the sink's publish | Every sink would implement compaction, retention and restore, and sorting 40,000 runs would delay every batch. |
| Its own log, synced before the publish | A second sync on the critical path. With an external sink and a lost local disk, the batches between the archive and the published one would have no source. |
| **Derived from the sink's history afterwards** | The sink keeps a batch until it is archived, so the trail can always be rebuilt from one of the two. A read of a fresh batch runs on the deriving thread and catches up first. |

The shard and the coordinators run the same `AuditStore`. Whichever is behind copies pages, so archiving, restoring a shard and repairing a coordinator are one code path.
A half-copied batch is tied to the source's store id, because two stores may cut one batch into different items.

`archived_batch` needs a majority of the coordinators. One copy in a second domain would be durable, but a reseed would then wait for that one coordinator.

## Compacting manifests

The first idea was a delta against the previous manifest. A site that skips one batch would then cost its full ids again, and sites do: they send once a second into one-second batches.
The dictionary is instead every stream so far, with its next sequence. A run that continues its stream is one varint, one byte below 32 records.

That dictionary is nearly the answer to the audit queries, so it also holds each stream's intervals and each site's counters, and it is checkpointed every 256 batches.
Reconciliation and gaps read the latest state, and survive the retention of the batches themselves. `audit record` is a binary search over checkpoints and a replay of at most 256 batches.
The price is that an old manifest also needs that replay; the last eight are cached, and a sequential reader advances by one.

In a reference run, 132 batches of 40,000 runs took 7.7 MB, or 1.5 bytes a run with everything else included, and the deriving thread used 0.014 cores.
Fetching batch 100 cold took 185 ms, and batch 101 after it 13 ms. The per-site table took 128 ms.

## Correction ids

The obvious design derives the id when the corrected file is sent. It has two faults: it would give a fresh id to any record, a billed one too, and an export sent with plain `tally send`
would be dropped as duplicates without a word. So the export carries the derived ids, and `tally send` needs no special mode.

The sequence is kept and the stream is hashed, so a range of rejects stays one interval in the sequence index. That is wrong for sequence conflicts, where several different records share an id:
their sequence is a hash of their content. A conflict on a correction stream keeps its id. Otherwise, sending a correction again with a later event time would earn it a second id and a second charge.

## What is not known

The workers report filtered records as counts per site, so `audit record` cannot tell a billed record from a filtered one in a batch that has both for that site.
