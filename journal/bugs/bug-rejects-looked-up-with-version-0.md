# A reducer's rejects were looked up with the fields of job version 0

An independent, model-run test of the engine upgraded a job's key. After a widened range, 7 of 20 rejects named billed records in place of the rejected ones. After an appended key field, one reject stopped billing without an alarm.

A reducer without functions names a record by its rank in its partition. The worker that holds the block resolved the rank with the input fields of version 0. Those lack an appended key, and their ranges give an id without a record another made-up key, which shifts the ranks of two partitions.

The lookup now carries the input fields of the batch's version (`RecordLookup.rank_schema`), so the holder needs no JAR. A lookup that fails in the engine raises `job_error`, so that an upgrade can replan its batch.
An appended key sends the fields at every feature level: no such lookup ever succeeded, and a holder of release 0.4 ignores them. A widened key sends them from plan version 5, so that a published batch replays with the rejects that it had.

Writing record indexes instead of ranks was not chosen. It changes the shuffle blocks of planned batches, which raised a false `control_totals` alarm in a trial, and the output hash before plan version 4.

The cost is the field list in each lookup of an upgraded job. Wrong rejects that are already published stay.

Test: `UpgradedRejectsTest`.
