# A resend became unverified while the only intact original was down

Found by the simulator, after another fix had changed its timing. One copy of a block was damaged, and the other's worker was down for 60 s. An equal resend became an `unverified_duplicate`.

The search for originals gave up on an unreachable worker after 60 s, although the leader knew that it might hold the only copy of recent blocks. It now waits for as long as that is so, which `input_unreported` shows.
The cost is that such resends stay pending until the worker returns or is removed, or until they take half of the pending ranges.

`PublishedFailuresTest.waitsForIntactHolderWhenOtherCopyIsCorrupt` shows it at seed 4.
