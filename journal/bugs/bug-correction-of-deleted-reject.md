# The correction of a deleted reject stays billed after its file's reversal

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** `records reverse --file` left 10 of 11 bytes billed. It exited with 1, and said to reverse the correction by its id.

**Cause.** Without the stored reject, nothing shows that the correction belongs to this file's row, rather than to another record with its id.

**Why it is open.** Reversing every such correction was [tried](bug-correction-outlives-reversed-file.md), and credited another record's. The archive has the original until its batch expires; a search of it was not built.

**Test.** `known-bugs/correction_of_deleted_reject_outlives_reversal.py` is expected to fail, and passes with `--control`.
