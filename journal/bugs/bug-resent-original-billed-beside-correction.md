# A resent original was billed beside its correction

An independent, model-run test of the archive rejected and corrected 100 records during a pause, and then restored by the manual. The resent originals were valid by then: 201 records were billed for 101.

**Cause.** Nothing related a correction to its original, because outside a restore the original is always a reject.

**Fix.** The planner does not know which ids are rejects, so each order has its own check. Both use `CorrectionStreams`, which follows partial corrections and [up to 16 corrections in turn](bug-long-correction-chain-billed-beside-resend.md).

- After a restore or a fork, plan version 5 rejects an original as `already_corrected` if its correction is accepted.
- `tally send` asks the leader for the accepted originals of its corrections, and leaves a correction out if the ledger has no reject of its original. It repeats the check after the publication, and names any original that arrived in between.
- Until the restore's loss is dismissed, HTTP input refuses corrections and names `tally send`.

**Tests.** `regressions/resend_after_restore_bills_corrected_reject.py` has both orders, and billed 201 without the fix. `PlanBuilderTest` and `CorrectionStreamsTest` cover the ids.

**Cost.** A restored cluster's snapshot lists its correction streams. There, a send of corrections waits for the earlier input, and reads the rejects twice.

**Not covered by these checks.** A correction from before the restore that is posted over HTTP after `dismiss-loss`, or sent with a client library, is not checked. An exact check for every route would need the rejected ids in the metadata log.
[A conflict's correction](bug-conflict-correction-billed-beside-resend.md) is checked only in an export that `tally send` reads. [The cluster now withholds the correction ids of unarchived rejects](bug-unarchived-reject-is-corrected-or-dismissed.md), which prevents these cases after a pause.
