# An idle holder whose disk hung kept its shard

Found by an independent, model-run test of the core. Reads failed until the next batch, while the cluster reported itself fully replicated.

An idle fence touches no disk, so the holder kept answering.

When reads have made no progress for 500 ms, the next fence now writes to the disk, and a holder whose disk hangs falls silent. Counting a slow read itself as silence would have moved shards for large scans.

`ReadTest.idleShardAnswersNoFenceWhileItsReadsWaitForTheDisk` shows it.
