# A missing worker and a missing standby stop input after a power loss (open)

An independent, model-run trial left one worker and one ledger node of different domains down after a power loss. The cluster raised `history_unverified` and refused input, which release 0.4 accepts.

**Cause.** The leader [waits for one of them](bug-stale-side-hides-lost-coordinators.md), since they may have published later batches. Billing and reads need that, but input uses the same condition, as does `LeaderlessVerification`.
The wait stays, because the former behaviour served stale totals and reused batch numbers.

**Attempt.** A level 5 flag in `TimelineUpdate` let workers verify themselves as without a leader, if the leader waits for nothing else and finds the log's blocks and checkpoints.
It was committed as `30156ab1`, and reverted because it lost records. An independent, model-run trial started the other nodes on volume snapshots, whose workers then acknowledged input.
When the operator put the current directories back, as `history_forked` advises, 500 of 600 acknowledged records were billed (`regressions/restored_side_acknowledges_input.py`). Its alarm also called refused input accepted.
A cluster without a leader [had the same gap](bug-leaderless-restored-side-acknowledges.md), and now waits too.

**Cost.** No input until either node starts. Nothing is lost.

**Test.** `known-bugs/restart_waits_for_worker_and_standby.py`.
