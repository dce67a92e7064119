# No correction completed a partly counted record

Independent, model-run tests of stages and windows sent a record that the second stage refused, and one that was late for one of two sliding windows. The plain export billed nothing, and `--bill-anyway` counted the other part twice.

A correction always entered the job like a new record. From plan version 5, the export gives such a reject the id of a completion (`CompletionIds`), whose stream id names the missed windows, or the stage and a 28-bit digest of the rows that it refused.
Earlier stages compute those rows again from empty state, and undo their changes. The refusing stage compares the digest.

**Still open.** That attempt fails for rows that depend on earlier records of their key, such as a counter's increase in `session-totals`: the completion is rejected as `forwarded_rows_differ`, and changes nothing (`known-bugs/stateful_rows_cannot_be_completed.py`).
A record that only some partitions of a `flatMap` rejected, or that missed a window between counted ones, has no completion either.

| Option that was not built | Reason |
|---|---|
| Keep the refused rows in the stage's state | An unloaded table would grow that state with every record, and a dismissal would have to delete it. |
| Carry the rows in the reject and its correction | It is the complete fix, but needs a new frame body in every sender and receiver. |
| Plan the batch again without the record | Each reject would reload every partition, and can change the rows of the records after it. |

The cost: one packed column in the shuffle blocks of jobs with stages, a distinct reason for each refusal with distinct rows, and one stream in the sequence index for each distinct digest that is corrected.
`--bill-anyway` no longer bills such a record in full.

Tests: `StageCompletionTest`, `WindowAdjustmentsTest`, `AuditStateTest`, and in `regressions/`, `later_stage_reject_cannot_be_completed.py` and `sliding_window_misses_cut_off_usage.py`, which failed before the fix with 200 and 100 bytes, and with 200 and 400.
`partial_record_in_new_cluster.py` now sends its correction unchanged, and expects the record in the export instead of its completion.
