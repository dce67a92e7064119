# The audit index on disk

The index took 330 bytes of heap per batch and shard, and ended the trail at 1,000,000 batches, or 11.6 days, whatever `ledger_audit_bytes` said. The items of 16 checkpoint intervals now move into one stored segment, of which the heap keeps a descriptor and the checkpoints' batch numbers. A segment expires as a whole, except for its final rows. An index of formats 1 to 3 is moved one segment per commit, each in one durable change.

Rejects stay in the heap, because carrying changes them in place. Damage to a segment drops that copy of the trail, as damage to the index always has.

Not done: storing a manifest once per node, and moving final rows off the coordinators. The coordinators' copies are the only ones beyond a shard's primary and standby, so removing them lowers redundancy.

## The default retention

32 GB lasted 9 days. With 40,000 equal sites, a batch's runs measured 80,004 bytes and its share of a checkpoint 3,125, twice the figure of uneven traffic, because a count above 31 takes two bytes. So 400 GB, the first guess, would miss 100 days, and the default is 800 GB.

That would fill a small disk up to the 2 GiB reserve, which workers on it need too. A larger reserve would let another process erase the trail, so a trail above 32 GB only stops growing when a fifth of the disk is left. Its files grow with it, up to eightfold, since all stay open; sizing them by the limit kept a nearly full disk from freeing any, which `SmallDiskTest` showed. PostgreSQL's tables keep 32 GB, because the node cannot see that disk.

One store took 8.64 million batches with tiny summaries in a 128 MiB heap. Its live heap grew by 7.1, 8.1, 8.2 and 9.4 MiB after each 25 days; it opened in 0.4 s and read batch 1. A trail of the real size was not written. Batches with rejects still take heap.
