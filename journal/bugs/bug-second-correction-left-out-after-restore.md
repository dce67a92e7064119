# `tally send` left out a valid second correction

An independent, model-run trial corrected a rejected correction in a restored cluster, after the ledger had deleted the first, closed reject. `send` called the original billed and left the correction out: 1 record was billed for 11.

**Cause.** The [check for resent originals](bug-resent-original-billed-beside-correction.md) took every accepted id of the chain without a stored reject for billed, although only open rejects are kept.

**Fix.** The leader returns only the last accepted id of a chain. The check after the publication skips the originals that were rejects before the send, since the send has closed them.

**Test.** `CorrectionStreamsTest.findsOnlyTheLastAcceptedIdOfAChain`, which also got the earlier ids without the fix. The trial's script bills 11 with it, but takes too long for `regressions/`.

**Cost.** A second search of the index for a chain. `send` keeps the ids of the corrected rejects in memory. An original that was billed after its rejected correction, as at feature level 4, no longer stops a second correction.

**A dismissed and deleted reject.** Its correction was left out too, and its original called billed; that was found by reading. The ledger keeps nothing that tells the two cases apart, and the archive does only by a replay.
`send` still refuses that correction, but names the original, both causes, and how to bill the usage. `regressions/resend_after_restore_bills_corrected_reject.py` checks that the message names the original and both causes.
