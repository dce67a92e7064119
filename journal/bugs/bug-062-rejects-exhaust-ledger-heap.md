# Many rejects ended the ledger node

Found by independent, model-run tests of the ledger. Exporting, dismissing or carrying two to three million rejects ended the node with `OutOfMemoryError`.

A result was bounded by stored bytes and whole batches, and a row grows about twelvefold when it is decoded. Carrying copied every open row with its own copy of the reason.

`RejectPager` now ends a page at any row, by its decoded size, for `/v1/rejects` and `/v1/batches/N/rejects`. Carrying reuses an entry whose rows are all open, and otherwise removes the closed ones in place. Smaller stored entries were not chosen, because large ones that are already stored must be readable too. The cost is that each page decodes its whole entry.

`OpenRejectsTest.readsTheRejectsOfOneBatchInBoundedChunks` shows the paging. No test of the suite measures the heap of carrying.
