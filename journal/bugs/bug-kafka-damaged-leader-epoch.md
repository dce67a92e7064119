# A flipped bit in a Kafka leader epoch billed a batch twice

A model-run review of external assumptions flipped one bit in a billed batch's leader epoch, and read the topic again: 120 records for 100 messages.
An id from a position includes the epoch, and Kafka's checksum omits that field.

| Option | Result |
|---|---|
| Leave the epoch out of the id | Changes every stored id, and takes new messages at truncated offsets for resends. |
| Stop at an epoch that decreases or exceeds the leader's | Misses a flip of an epoch's first batch to the previous epoch. |
| Compare with the broker's epoch boundaries (`OffsetsForLeaderEpoch`) | Can miss a flip that precedes an unclean restart, because the broker rebuilds the boundaries from the batches. |
| **The boundaries, and no lower epoch in the batch after an epoch's first** | Chosen. |
| Bill under the broker's epoch instead of stopping | The boundaries' file has no checksum either. |

Only messages that need an id from their position are checked. That costs one request for each broker and poll, and four for each new epoch of a partition.

`EpochVerifierTest` flips each of the 32 bits in each of six batches. `KafkaLeaderEpochIT` shows the reported case, a flip to the previous epoch and an unclean restart on a real broker.

A wrong guess: the restart was expected to add the damaged epoch to the boundaries. A single broker of 3.7.2 or 4.4.0 instead dropped all boundaries before its new epoch, which stops the source too. Only a unit test exercises the check of the next batch.

## A damaged boundary

Two faults together passed that check: the first or last batch of an epoch flips so that the epochs keep ascending, and the broker then rebuilds its boundaries from that batch.
`KafkaEpochBoundaryIT` deletes `leader-epoch-checkpoint` and reads again under a new group. It billed 11 records for 10 in either direction. An intact log is billed once.

| Option | Why it was not built |
|---|---|
| Stop at an offset that the cluster has accepted under another epoch | The logged ids are the same after a truncation, whose new messages must be billed. Every truncation would need an operator's statement. |
| Stop only if the cluster has also accepted a later position | Misses the last billed batch, and stops wrongly when an unclean election returns to an earlier epoch. |
| Send the message under the accepted id | After a truncation, new messages become `sequence_conflict` rejects, and one with equal values is dropped. |

The source now logs each epoch's first offset in the registry before it sends an id of that epoch (`LoggedEpochs`), and stops at a message outside its epoch's logged bounds.

That alone misses the last billed batch when it moves to an epoch that no source has read yet. So a new epoch is logged as starting after the last accepted offset of a lower one, if its first batch holds that offset.
If accepted offsets follow that batch too, one damaged header cannot explain it, and it is billed as a truncation.

| Option for the remaining ambiguity: one replaced batch, or one damaged batch | Result |
|---|---|
| Log a checksum of the last batch before each send | One published batch, about 1 s, for every poll. |
| Log that checksum after the send | Still ambiguous after a crash, so it needs the next option too. |
| **Stop, and let `tally kafka confirm-epoch` log the operator's statement** | Chosen. Nothing is lost, and Kafka has lost acknowledged data in every such case. |

`KafkaFaultsIT` failed on the first version. While it waited for the registry, the source moved past an aborted transaction of the new epoch but kept the old epoch in its position, which Kafka reported as a truncation, endlessly. It now waits directly after the last message that it has read.

## A batch that a paused source has not sent

The accepted offsets omit frames that a paused source still holds. If such a batch was damaged meanwhile, another source billed it under the new epoch, and the paused one under the old.

| Option | Result |
|---|---|
| Log the last read offset before each send | One published batch, about 1 s, for every poll. Not built. |
| Have the source read the bounds again before it sends | It can pause after that read. |
| Exclude whichever id of an offset arrives second | After a truncation, that can be the new message. |
| **Plans enforce the logged end of each epoch** | Chosen. The late id becomes an `offset_not_admitted` reject. |

A second race needed no pause: the old id could be planned between the read of the accepted offsets and the new epoch's entry. That update is now conditional on those offsets.

The cost: a message that Kafka has truncated, and that arrives only after the next epoch is logged, is a reject instead of a bill.

## Open: that reject

`known-bugs/truncated_messages_are_rejected.py` shows it. The usage stays in the reject until an operator bills it. No fix was built: the planner sees the same ids and epochs after a truncation as after a damaged header, and only the values differ.

| Option | Why it was not built |
|---|---|
| Bill the late ids beyond the new epoch's first batch | One damaged header cannot explain those, but that batch can cover every lost offset. |
| The source compares its late records with Kafka's messages, and sends corrections for those that differ | It must keep every frame until its publication, and a source that is killed meanwhile still leaves the reject. |

No complete fix is possible. If the new messages equal the lost ones, as with two equal usages without ids, the source, the broker and the cluster have the same data after a truncation as after a damaged header. The first requires two bills for each offset, and the second one.
For different values, the second option would make the source send corrections for rejects that [may already be billed](../../docs/audit.md#records-that-may-already-be-billed), which today takes an operator's decision. It was not built.
