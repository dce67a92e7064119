# Many source errors ended every worker

A model-run test of huge Kafka messages sent 400,000 invalid records at once. Both workers, with heaps of 512 MiB, stopped with `OutOfMemoryError`.

Each reason holds its record's text, so [the dictionary](bug-061-rejects-exhaust-workers.md) saves nothing, and a map task copies its 32 MiB of reasons several times. A range now has at most 1/128 of the smallest heap. That costs more ranges for wide records with heaps below 4 GiB. A batch that is already planned still needs more heap.

With real processes, those 400,000 records are now rejected. `BatchLimitsTest.boundsARangeByTheSmallestHeap` covers the limit.

That was not enough for a larger backlog. Another million stalled two of four runs on a busy machine; in the one whose logs were kept, a worker ran out of heap while a reducer encoded its rejects. The window of unpublished batches had no bound in bytes.

It now holds two batches' bytes. With that alone, 600 MB of source errors still ended a worker of 400 MiB, so a batch also has 1/48 of the heaps instead of 1/16. `LeaderFaultsTest.limitsUnpublishedBlockBytes` covers both.

That costs smaller batches for records of over 16 bytes with heaps below 6 GiB, and a smaller window for wide records; their peak rate was not measured. Plans do not store bytes, so a new leader does not count those of the batches that it inherits.
