# Large strings in one partition raised job_error

An independent, model-run check got a false `job_error` with 60 MB of strings in each of two partitions. With one partition, the ledger node ran out of heap. Release 0.2.0 has both bugs.

**The alarm.** The partition's string array grew inside `setString`, and the sandbox counted that as the job's allocation. The sandbox now also checks that the call which it measured is still running; that race has no test.

**The ledger** rebuilds a partition to merge its changelog. It held the strings twice while their array grew or was compacted, and the image twice more. It exited at 136 MB in a heap of 400 MB. Since a [waiting site](bug-waiting-site-affects-others.md) keeps keys from expiring, that also happened to a job that release 0.2.0 could run.

**Failed attempts.** Growing the array by a quarter did not help the ledger. Growing it between the job's calls left a `job_error` in one of two runs.

**Fix.** `StringHeap` keeps strings in pages of up to 64 KiB, so growth copies none. A compaction must free a fifth of them, and the ledger writes a merged image chunk by chunk. With the same heaps, 192 MB were then published without an alarm, and the case with a waiting site passed. Reading a string costs one more array access, which was not measured. See `RowStoreTest.growsWithoutCopyingStrings` and `StringGrowthTest`; the writing in chunks has no test of its memory.

**Still open** (`regressions/partition_exceeds_ledger_heap.py`). One partition must fit the ledger's heap, which no limit on state considers. By reading, it must fit three times to seed a copy or a worker.
