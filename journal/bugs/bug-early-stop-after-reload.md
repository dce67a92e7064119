# Every looping poison record took a full timeout

**Found by** a model-run repetition of the script of bug 69, after the fix of bug 31.

**How it showed.** With 12,000 records on which the job loops, `job_fails_widely` was not raised within 90 s.

**Cause.** The screening process now loads the job again after each stop. A stack includes the generated names of lambda classes, which then change, so no loop was recognized as one that had already failed.

**Fix.** Stacks are compared without those names.

**Test.** `PoisonDetectorTest`.
