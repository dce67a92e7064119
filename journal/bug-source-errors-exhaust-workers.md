# Many source errors ended every worker

A model-run test of huge Kafka messages sent 400,000 invalid records at once. Both workers, with heaps of 512 MiB, stopped with `OutOfMemoryError`.

Each reason holds its record's text, so [the dictionary](bug-061-rejects-exhaust-workers.md) saves nothing, and a map task copies its 32 MiB of reasons several times. A range now has at most 1/128 of the smallest heap. That costs more ranges for wide records with heaps below 4 GiB. A batch that is already planned still needs more heap.

With real processes, those 400,000 records are now rejected. `BatchLimitsTest.boundsARangeByTheSmallestHeap` covers the limit.

The bug remains open for a larger backlog. Another million stalled two of four runs on a busy machine; in the one whose logs were kept, a worker ran out of heap while a reducer encoded its rejects. By reading, the window of unpublished batches has no bound in bytes. None was attempted. See `known-bugs/source_errors_exhaust_workers.py`.
