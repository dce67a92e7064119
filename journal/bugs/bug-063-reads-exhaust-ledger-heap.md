# Scans and audit reads ended the ledger node

Found by independent, model-run tests of the ledger. One scan of 10 kB strings, thirteen slow exports, or 250 concurrent reads of 40,000 sites ended it with `OutOfMemoryError`.

Scans were bounded by counts of rows, chunks and tasks, and audit reads not at all.

`ScanBudget` now counts the bytes that scans hold and that their tasks need. Reading ahead stops at half of it, and new scans get 503 above it. Results end after 1 MB of whole partitions, and large chunks are split into pages. `ReportQueue` builds two audit responses at a time and counts those that are unsent. The cost is that a small heap serves fewer than 256 slow exports. One partition must still fit in the heap.

`ScanMemoryTest` and `ReportQueueTest` show it.
