# At feature level 4, a spool confirmed records that no batch had

**Found by** an independent, model-run trial of the fixes, at 98b8f0a2. Commit b735cbbb caused it.

**How it showed.** `awaitPublication` returned after 0.2 s for 100 unplanned records under reused ids. After a restore, they were in no total and no reject.

**Cause.** That commit let a `LossProbe` skip its wait at level 4, on the argument that a probe without a marker protects nothing. The wait protects against a loss after the confirmation.

**Fix.** The probe waits at every level again.

**Test.** `regressions/level_4_spool_confirms_unplanned_record.py` failed twice without the fix.

**Cost.** The [wait for dead workers](bug-lost-record-with-reused-id.md) returns at level 4, so its script is expected to fail again. A delayed confirmation is better than a false one.
