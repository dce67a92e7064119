# A restart beside a dead worker stopped expiry and the watermark

**Found by** an independent, model-run test of the core.

**How it showed.** One of five workers was killed, and 12 s later another restarted on its intact disk. A key with `restartAfter(5 s)` still had its state after 20 s, and `input_unreported` stayed until an operator acted.

**Cause.** Since [the first bug](bug-001-silent-worker-removed.md), a restarted worker's disk is not trusted. The silent worker might only be cut off from the leader, so the two might have acknowledged a block that the restarted one has lost.

**Fix.** `WorkerFencer` logs a fence around the unreachable workers of one domain after 5 s. It travels with the history mark, which workers store and no deposed leader can turn back. A worker counts no fenced worker's copy, and its confirmations tell other writers not to. Once a round of `InventoryReconciler` has covered its earlier blocks, it stores that too. If it reports the log's fence after a restart, it is reconciled without the fenced workers. Only the log ends a fence, and the next one has another id, so an old disk cannot claim a fence that has been interrupted.

Letting a worker end the fence by itself would cost no availability, but a disk that is rolled back would hide that it did.

**Cost.** If a fenced worker returns while no leader reaches it, and only one other domain is up, input is deferred. An independent, model-run check reproduced this with three workers, where 0.2.0 acknowledged the input: the former script `fence_defers_input_without_leader.py`. It stays open, and the refusal now names the fence. The two workers cannot tell a dead leader from one that is cut off from them. If they acknowledged a block and the unfenced one then restarted on a rolled-back disk, a leader that cannot reach the fenced one would advance expiry past that block. Fencing only when a spare domain is live would keep input, but would bring this bug back for every cluster of three domains.

**What remains.** Time still waits if the second worker lost its disk, or failed before the fence was complete: the two may then really have had the only copies. On real processes, with and without a fence, a lost disk gave `input_unreported`, a removal that waited, and exact totals once the dead worker returned.

The fence is trusted wrongly if a worker runs on an empty or old directory that no leader sees, acknowledges with the fenced worker alone, and then gets its former directory back. A removal therefore [no longer trusts it](bug-swapped-directory-hides-input.md).

**Tests.** In `UnreportedInputTest`: `advancesTimeAfterRestartsBesideWorkerThatDiedEarlier`, `countsNoCopyOnFencedWorkerUntilTheLeaderReachesIt` and `keepsFencedWorkerIfAnotherHasLostTheFence`.

## A fence beside a full disk

An independent, model-run check of storage cut one of three workers off from the leader alone, and filled another's disk. All input was refused, and no election started, because `LeaderWatchdog` counted the full worker as a usable domain.

A worker's reply to a probe now says whether it refuses replicas, and the followers also depose a leader that reaches too few of those that accept them. Its successor reaches the fenced worker and ends the fence through the log, so the argument above is unchanged, and billing resumes too.
Ending the fence without an election was not built: the leader could still plan nothing, and restarting the full worker beside a dead one would stop time again. If no coordinator reaches the fenced worker, the cost above remains.

`PartialFaultsTest.deposesLeaderThatReachesOneOfTwoWorkersWithDiskSpace` fails without the fix.
