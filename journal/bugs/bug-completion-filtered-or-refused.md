# A completion was filtered, refused, or called billed

An independent, model-run trial of completions found three bugs in their first version.

| Symptom | Cause | Fix |
|---|---|---|
| An earlier stage filtered the completion after a lookup row had changed. Its reject closed, and the later stage never counted the usage. | Only the keyed function's caller checked for missing rows. | `OperatorChain` rejects it as `forwarded_rows_differ`, before and after the shuffle. |
| A record that made its key final in an earlier stage had its completion rejected as `key_finalized`. | The checks for final and closed keys also applied to the recomputation, which changes no state. | They skip it (`OperatorContext.isRecomputation`). |
| `ledger rejects` said that a repeated completion bills nothing, and advised its dismissal. | It compared only the stream id. | It also compares the sequence. |

Tests: `StageCompletionTest`, whose cases for filters and final keys failed without the fix, and `LedgerRejectsCommandTest`, which uses a new method, so only the finder's script ran without the fix, and failed. No test covers `closeBy`.

The cost: one more check for each filtered record of a job with stages. Only plan version 5 has completions.
