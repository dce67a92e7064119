# A coordinator that missed a peer's restart refuses its final state

**Found by** an independent, model-run trial of the rejoin after an orderly stop.

**How it shows.** One coordinator is unreachable while a second restarts. Later the third dies, and the second restarts after SIGTERM again. There is no leader until an operator acts, as in 0.4.0. Nothing is lost.

**Cause, from reading.** `PeerProcessTracker` keeps both start nonces of the peer, so it takes neither for the latest.

**Open, no fix tried.** The trial also noted that the 2 minutes of a final state start when the witness reads it, so a paused witness extends them.

**Test.** `known-bugs/witness_refuses_after_missed_restart.py`.
