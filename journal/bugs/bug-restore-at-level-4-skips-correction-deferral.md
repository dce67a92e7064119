# A restarted worker accepted corrections after a restore at level 4

- **Found by** a model's reading of the code. It was reproduced in a unit test, not on real processes.
- **Symptom.** Until its first poll, a worker accepted posted corrections although the restore's loss could be open, so they could be billed beside their resent originals.
- **Cause.** The deferral depended on the setting `restored`, which a restore at feature level 4 does not write and `finalize-upgrade` does not add. `tally send` also tests the history number, and was not affected.
- **Fix.** The worker also defers corrections if its history number is above 0.
- **Test.** `HttpIngestTest.defersCorrectionsUntilFirstPollAfterRestoreWithoutTheSetting`, which failed without the fix.
- **Cost.** After `resolve-fork` too, a restarted worker answers corrections with 503 until a leader has polled it.
