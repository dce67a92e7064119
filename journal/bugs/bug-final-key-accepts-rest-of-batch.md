# A final key accepted the rest of its batch

An independent, model-run test of the engine capped a total with `finalizeWhen(amount >= 1000)`. Twenty records of 100 in one batch gave 2,000, and in two batches 1,000.

The predicate was tested only on rows that the batch had not touched. From plan version 5 it is also tested before each record of a touched key, and before any row of that record is applied, so the result no longer depends on batch boundaries.

`restartWhen` stays at the end of a batch, as the manual now says. `period-totals` relies on that to sum a batch's adjustments in one row.

The cost: a job with `finalizeWhen` calls the predicate once per row, and updates built-in aggregates row by row.

Test: `CloseByTest.finalKeyRejectsTheRestOfItsBatch`.
