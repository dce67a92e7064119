# The audit index exhausted the coordinators' heaps

Found by an independent, model-run test of the core. Every batch cost each coordinator about 330 bytes per shard, until all ended with `OutOfMemoryError`.

The retained batches were bounded by their count and disk space only.

Coordinators and ledger nodes now also expire batches before the indexes take a quarter of the heap. The cost is a shorter retention on a small heap: 1 GiB holds about 810,000 batches of one shard. Batches with final rows keep an entry for ever, which this does not bound.

`SmallDiskTest.deletesOldBatchesInsteadOfExhaustingTheHeap` shows it.
