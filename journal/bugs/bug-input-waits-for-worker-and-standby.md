# A missing worker and a missing standby stopped input after a power loss

An independent, model-run trial left one worker and one ledger node of different domains down after a power loss. The cluster raised `history_unverified` and refused input, which release 0.4 accepts.

**Cause.** The leader [waits for one of them](bug-stale-side-hides-lost-coordinators.md), since they may have published later batches. Billing and reads need that, but input used the same condition, and the leader's polls suppressed `LeaderlessVerification`.

**Fix.** If the leader waits for nothing else, and finds the log's blocks and checkpoints, its polls let the workers verify themselves as without a leader. The resolution of a fork keeps what they then acknowledge.

**Test.** `ForkTest.acceptsInputAfterPowerLossWithoutAWorkerAndALedgerNode`, which got no acknowledgement in 60 s without the fix.

**Cost.** A field of `TimelineUpdate` at level 5. Input resumes after 5 s or more, and billing and reads still wait for either node.
