# Emitted events are items of the audit trail

An alert written as an output row was repeated whenever its row changed. Events need an append-only store that survives the loss of the ledger's disks and a restore.

Only the chosen design was built. The others were rejected by reading the code, and no throughput was measured.

| Store | Result |
|---|---|
| Row history | A rebuild or a bootstrap loses it. |
| Final rows | They are never deleted, and have no order. |
| The workers' state, until a cursor passes | A stopped consumer would fill the workers' heaps. |
| A log of their own | It needs its own replication, repair and backup. |
| Expirable items of the audit trail (chosen) | Releases already wait for its replicas, and backups copy it. A stopped consumer also retains the manifests, 42 kB a batch with 40,000 sites. |

A commit carries its events in the opaque details, so no sink changed. The built-in sink stores those in its index log, which suits alerts but not an event for each of millions of records a second.

Each plan's header has the least logged cursor, and each copy of the audit trail reads it from the batch's summary. All copies therefore apply the same bound without a new message.

A cursor has a checksum of its batch's plan hash instead of a timeline number. It therefore stays valid after a restore that kept its batch.

## The cursor in Kafka

| Location | Result |
|---|---|
| Only the metadata log | It is not atomic with the transaction, so a crash repeats events. |
| Offset metadata of a consumer group | Kafka deletes the offsets of an idle group, by default after 7 days. |
| A compacted topic (chosen) | A new producer fences the old one, and reads committed records up to the high watermark. |

The logged cursor also detects a cursor topic that was deleted. It cannot detect that Kafka lost only the last minute of that topic.
