# A brief read error hid an original until the worker restarted

Found by a model's reading of the search for originals, and reproduced on a simulated worker.

A search took each block from the queue of unindexed ones once. If that read failed, the worker later listed the block again, but never found its frames. With no other copy indexed, an equal resend became an `unverified_duplicate`.

A block is now queued again when a read of it succeeds. A [second fix](bug-read-error-unindexes-originals.md) waits while every copy is unreadable.

`BlockStorageTest.findsOriginalWhoseReadFailedDuringAnEarlierSearch` shows it.
