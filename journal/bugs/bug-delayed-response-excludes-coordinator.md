# A delayed response excluded a running coordinator

Simulator seed 3100347 found it at b11f8797: `fully_replicated` stayed false, because both peers ignored a running coordinator as replaced.

**Cause.** The nonces of `PeerProcessTracker`'s probes count from 1 in each process. A restarted coordinator received a delayed response that a dead process of its peer had sent to its predecessor.
It took that for proof that the dead process was the later one, and passed the verdict on.

**Fix.** A response counts only if it names this process's start nonce, which the message already had. It has no cost.

**Test.** `PeerProcessTrackerTest.delayedResponseToAPredecessorReplacesNothing`. It uses the new parameter, so only the seed was seen to fail without the fix.
