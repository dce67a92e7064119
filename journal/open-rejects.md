# Keeping rejects until they are resolved

## Problem

A site deletes a record once it is acknowledged, so a reject is the only copy of unbilled usage. Release 0.1 expired rejects with their batch's manifest.

| Observation on 0.1 | Figure |
|---|---|
| Retention at the reference rate (60 kB a batch, 32 GB), calculated | 6 days; 11.6 days under any setting; 7 hours with 14.6 million streams |
| A leader's clock 10 years ahead for 20 s, with 1 MB of audit trail | 163,301 acknowledged records neither billed nor readable, and the reconciliation balanced |
| Size of a reject | 24 bytes, so 2 million a second fill 32 GB in 11 minutes |
| Sending the export back unedited, with a conflict in it | billed twice |
| Streams 17081 and 826130 of one site | one correction id, from a 39-bit hash |
| A JSON export edited with jq 1.6, then the same correction from CSV | billed twice, because the id was rounded |

## What makes a reject closed

The options in this and the next section were compared by calculation; only the chosen ones were built.

| Option | Cost |
|---|---|
| A table with an entry per open reject | At least 24 bytes of heap or index per reject: 1.4 GB for 60 million resends, and a second replication protocol |
| Counts per batch and site | 144 million entries for an hour in which 40,000 sites are rejected |
| **A predicate: its correction id is accepted, or a logged filter matches it** | Nothing per reject. The counts need a pass over the stored rejects after each correction or dismissal |

The audit trail already knows every accepted id. A dismissal is a filter in a batch's header, so it needs no storage or replication of its own.
`RejectCounter` makes the pass in steps of 8 MB, while the previous counter follows new batches, so a recount does not delay a refusal.
The time of a pass over a full budget has not been measured.

## Freeing space

Deleting a page once all of its rows are closed does not work: after a storm is dismissed, one open row of another site keeps each 1 MB page, and that site is
blamed for the budget. Pages must be rewritten, and coordinators, which hold copies, know neither the accepted ids nor the schema.

The shard therefore appends the open rows of the oldest batches to the batch that it is recording, followed by an item that names the batches replaced.
The existing replication carries both. An open reject is rewritten once per retention period. Two first ideas were wrong:

- **A watermark instead of a range.** A shard that loses its disk may record a batch again and carry other rows than one coordinator's copy of that batch has.
  With a watermark that copy would drop rows that it never received. With ranges it keeps some rows twice, which bills nothing twice.
- **Deleting the replaced rows at once.** A copy that is restored partly from a holder that has deleted them, and partly from one that lacks the carrying batch,
  would have neither. They are deleted once that batch is archived, and a copy that has been told so does not record by itself before it has the batch.

## A read that meets damage

Erasing the copy was safe for one damaged copy only: a shard that is rebuilt reads each archive in turn, so one bad item in each erased them all. The read now fails
without closing the store, and the scrubber fetches that item in its next step. A timeout before erasing was rejected, because it would erase the only running copy.
The copy is dropped only when every other holder has answered that it lacks the item.

## Which sites are refused

Refusing the largest sites until the rest hold half of the budget bounds nothing, since each further site can add half a budget. The rest's allowance therefore
falls to 0 at twice the budget. A site counts with one budget at most, so that the overshoot of one site refuses no other.

## Correction ids

The stream hash is a bijection of 64 bits, of which 39 fit the stream id. The other 25 now go to the top of the sequence, so runs stay consecutive and ids with sequences
below 2^38 cannot collide. Batches that 0.1 planned keep the old derivation, because their exports may still be sent. Ids of 15 digits would survive spreadsheets too,
but conflicts and old rejects need their 63-bit ids anyway, so the JSON export quotes large integers instead.

A record that may already be billed is exported under its own id. A column such as `bill=no` would be ignored by every reader that does not know it; the id cannot be.

## The feed's cursor

With three batches in a pipe and a reader that took one and exited, 0.1 had saved the cursor after the third. An empty pipe proves little, because a reader buffers
kilobytes. `FeedOutput` waits for an empty pipe, writes one byte, and waits again: a reader that takes it has used up its buffer.

## Two holders that carried differently

Ranges were not enough. If a copy has the old holder's batch 2, which carries batch 1, and the new holder carried batch 1 into its batch 3 instead, the new holder's later replacement of batch 2
deletes rows that this copy has nowhere else. A replacement now lists a hash of each batch's carried pages, and a copy keeps a batch that differs. The scrubber compares the same checksums, because two such pages can have one length.

## The SQL view

`tally.rejects` expired with the manifests, and a rebuild restored only rejects that had not been carried. The sink cannot tell which are open. It now follows the ring: each chunk is stamped with the latest batch that
carried any of its rows, and is deleted once the ring's start has passed that. The position is kept in memory, so a new holder reads all stored rejects once; a stored one could describe another holder's ring.

## Sending the export back

A conflict that was sent back under its own id was stored and counted again. Counting it as a duplicate of its reject would need an index of all open rejects. The reader instead leaves out a row whose id equals its `rejected_stream_id` and `rejected_sequence`.
