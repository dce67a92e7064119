# `records reverse ID` reported a billed record as not billed

- **Found by** an independent, model-run test of the operator's tools, at commit 98b8f0a2.
- **Symptom.** After a move of the archive, a record of the former store gave `not_billed=1` and `unknown=0`, and stayed in the total.
- **Cause.** Only `--file` counted the accepted ids that the archive lacks.
- **Fix.** If the lookup lacks batches and the id, the command asks the leader whether the id is accepted. It counts as unknown unless the leader denies that.
- **Test.** `regressions/reverse_calls_unarchived_record_not_billed.py`, which failed without the fix.
- **Cost.** One request to the leader in that case.
