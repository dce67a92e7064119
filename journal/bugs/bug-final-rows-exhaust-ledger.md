# A partition's final rows ended the ledger node

An independent, model-run test of billing suspected it. With a heap of 400 MiB, `ledger export` ended the node at 10 million final rows in one partition. At 12 million it exited without a read, and again after a restart.

Final rows only accumulate, and scans and compactions merged all of a partition's in one hash table.

Both now take one range of key hashes at a time, sized for an eighth of the heap, and the first range tells a compaction whether a rewrite pays. The same node then exported 24 million rows, in 31 s. Each range reads all of the partition's keys, so the time grows with the square of their number.

The seed of a hot copy skips the merge, but still holds the partition's stored rows at once. The PostgreSQL sink still merges whole partitions.

`FinalRowStorageTest.mergesAndScansOneKeyRangeAtATime` shows it, and `ScanMemoryTest.readsEveryKeyRangeOfAPartitionOnce` covers the scan.

An independent, model-run check of this fix found that it made a filtered scan of 3.6 million final rows ten times slower in a heap of 200 MB, because the ranges were sized for all rows. Such a scan now tries all keys at once, and falls back to ranges when its matches exceed the limit, which costs up to one more pass. `FilteredScanTest` shows both cases.
