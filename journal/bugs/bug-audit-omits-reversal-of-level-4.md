# `audit record` omits a reversal of feature level 4 or of an expired batch

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** A record that was reversed at level 4 is in no total, and is reported as `billed`.

**Cause.** Only [commits of plan version 5](bug-audit-calls-reversed-record-billed.md) list their reversals, and the list expires with its batch.

**Why it is open.** The plan's ids do not say whether a reducer skipped the reversal, and the commits of level 4 must stay readable by 0.4.0. No further fix was tried.

**Test.** `known-bugs/audit_omits_reversal_of_level_4.py` is expected to fail, and passes with `--control`. No test covers the expired batch.
