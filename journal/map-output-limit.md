# Map output follows the heaps

A `flatMap`'s rows are encoded in pieces as they arise, batches are sized by the measured output per record, and a limit in the plan is the last resort.

In 0.1 a map task kept all rows of its range unencoded. With 1 GiB heaps, 300,000 records of 1,000 rows each ended all three workers within 6 s, and 100 rows each ended two.

## Options

| Option | Outcome |
|---|---|
| Stream a range's output to the reducers, under credits | Not built. It is the only true bound without rejects, but a reducer applies ranges in order and would have to hold or refuse the later ones. |
| Divide a batch by a replan | Not built: commands, watermarks and job versions name batch numbers. |
| Map a range once for each group of partitions | Bounds the mapper, not the reducers that wait for the other ranges. Not built. |
| **Pieces, feedback and a logged limit** | Chosen. The limit is in the plan, so every replay rejects the same records. |

The chain takes at most 1,024 records, and defers the rest of them once a `flatMap` holds 65,536 rows. Rows are encoded every 262,144, and a reducer applies piece by piece.

## Measurements

Three workers with 1 GiB heaps on an 8-core VM, one run each, 300,000 records in one file. The row counts in the ledger were exact in every run.

| Rows per record | Pieces and the limit, blocks of 65,536 records | With blocks of 4,096 records |
|---|---|---|
| 10, then 100 | all billed | all billed |
| 1,000, on a new cluster | 220,196 rejected; none with 6 GiB heaps | all billed, in 26 s |
| 1,000, right after a file with 1 | 231,492 rejected | 266,704 rejected |
| 1,000 once more | 199,320 rejected | 24,048 rejected |

**The wrong guess** was that small batches suffice. A batch holds at least one block, whose output alone was three times the limit.

The last figure came from measuring a task that had reached its limit, which underestimates the output. Such a task now counts sixteenfold, and the repeated file was then all billed.

**Not covered.** A thousandfold jump from one batch to the next rejects valid records, which must be sent again. Computed strings get the feedback but no limit.
