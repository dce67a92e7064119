# The audit index on disk

The index took 330 bytes of heap per batch and shard, and ended the trail at 1,000,000 batches, or 11.6 days, whatever `ledger_audit_bytes` said. The items of 16 checkpoint intervals now move into one stored segment, of which the heap keeps a descriptor and the checkpoints' batch numbers. A segment expires as a whole, except for its final rows. An index of formats 1 to 3 is moved one segment per commit, each in one durable change.

Rejects stay in the heap, because carrying changes them in place. Damage to a segment drops that copy of the trail, as damage to the index always has.

Not done: storing a manifest once per node, and moving final rows off the coordinators. The coordinators' copies are the only ones beyond a shard's primary and standby, so removing them lowers redundancy. The default retention therefore stays at 32 GB; 100 days would put 400 GB per shard on each coordinator.
