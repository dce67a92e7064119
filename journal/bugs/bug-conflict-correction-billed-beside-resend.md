# A conflict's correction is billed beside its resent record

An independent, model-run trial reused 10 ids during an archive pause, and billed the conflicts with `--bill-anyway`. After a restore, the site resent the later values, and the rescued records were sent.
The later values were billed twice, the earlier ones became `sequence_conflict` rejects, and `reconcile` printed `Balanced`.

**Cause.** `CorrectionStreams` maps ids to ids. The sequence from `CorrectionIds.deriveConflictId` is a hash of the record's id and values, so neither the leader nor `send` can derive the original's id from it.

**Fix.** [The cluster now withholds the correction ids of unarchived rejects](bug-unarchived-reject-is-corrected-or-dismissed.md); that file has the test and what remains. These fixes in the restored cluster were rejected by reading:

- Leaving out each conflict's correction that has no stored reject would drop usage whenever the site does not resend, since the export has only the correction. `tally send` has [since adopted that](bug-unarchived-reject-is-corrected-or-dismissed.md) for exports of rejects, and exits with 1 and names the ids.
- Comparing the correction with the accepted records needs their values, which the index lacks. The export could name each correction's original id, but that changes its format.
