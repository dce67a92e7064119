# A joined string and a hot key stalled their batch

Found by an independent, model-run test of users' jobs. 120,000 records of one account joined a string of 20,000 bytes, and every attempt at their batch exhausted the heap.

The reducer took a whole shuffle block as one chunk, and the join copied the string for each row.

A reducer whose steps add a string now applies a chunk in slices of 256 rows. That costs one more copy of each row, also in `period-totals`; the cost has not been measured. A batch of plan version 2 with expiry is not sliced, because its result can depend on the slices.

`ReduceTaskTest` shows it.
