# A sudden rise in map output

Found by a model-run reproduction of the manual's known limits. When a job's computed strings grew from 2 to 30,000 characters, their batch stalled. When a `flatMap` grew from 2 to 1,000 rows, 78,864 of 100,000 valid records were rejected as `output_limit`.

A batch is [sized by the output of earlier ones](../map-output-limit.md), and its whole shuffle must fit the heaps.

From plan version 3, reducers compute a `withString` field, 256 rows at a time, if it does not decide the partition, no `flatMap` precedes it, and only such computed fields follow before the shuffle. With 400 MB heaps, all 105,000 records were then billed. The cost: a key with most of the records has its strings computed by one thread.

**Failed attempt.** With a limit of 512 MiB for every range, no record of the `flatMap` was rejected, but its batch stalled under `job_error`, and none of the 100,000 was billed in 45 s. The rejects can be sent again, so the limit stays.

**Still open.** Rows of a `flatMap`, and other strings, such as those of `map` or of the key (`known-bugs/sudden_expansion.py`). They need a streaming shuffle or a replan that divides a batch, and neither was tried. Nothing is lost.

`MapOutputTest.computesAStringOutsideTheKeyAfterTheShuffleFromPlanVersion3` shows the fix.
