# The end of a long chain of corrections is billed beside the resent original

**Open.**

- **Found by** an independent, model-run trial of the archive's fixes.
- **Symptom.** During a pause, a reject was corrected five times in turn with `--allow-unarchived`. After a restore, the fifth correction and the resent original were both billed.
- **Cause.** The restore loses the ids between them, so `CorrectionStreams` derives them from the original, and must stop at some depth. That was 4.
- **Attempt.** The depth is now 16, which passes the original script but only moves the limit. A chain with a completion keeps 4, since its search is quadratic and its index grows with the depth.
- **Rejected.** An id does not tell its depth, so the ledger cannot withhold the id of a 17th correction without a new stored field. The derivation mixes 25 bits of its hash into the sequence, so the search cannot run backwards either.
- **Tests.** `CorrectionStreamsTest` covers 16 steps. `known-bugs/seventeenth_correction_is_billed_beside_resend.py` is expected to fail.
- **Cost.** After a restore or a fork, the planner makes 32 lookups instead of 8 for each run of a site with corrections. This was not measured.
