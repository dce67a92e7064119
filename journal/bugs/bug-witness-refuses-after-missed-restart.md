# A coordinator that missed a peer's restart refused its final state

**Found by** an independent, model-run trial of the rejoin after an orderly stop.

**How it showed.** One coordinator was unreachable while a second restarted. Later the third died, and the second restarted after SIGTERM again. There was no leader until an operator acted, as in 0.4.0.

**Cause.** `PeerProcessTracker` orders a peer's processes only while one starts. The witness kept both start nonces, and took neither for the latest.

**Fix.** Pings and pongs carry the last 32 nonces that their sender knows to be replaced. The witness drops those, and probes the remaining process.

**Test.** `FinalStateTest.rejoinsThroughAWitnessThatMissedThePreviousRestart`, which committed nothing after the second restart without the fix, and `regressions/witness_refuses_after_missed_restart.py`.

**Cost.** Up to 260 bytes in each ping and pong, at level 5.

**Limit.** The witness still refuses if it missed more than 32 restarts, or if both others restarted before it heard from them. The 2 minutes of a final state start when the witness reads it, so a paused witness extends them.
