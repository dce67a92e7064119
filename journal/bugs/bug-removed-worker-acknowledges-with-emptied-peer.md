# A removed worker acknowledged records with an emptied peer

An independent, model-run test of the operator's tools found it. A worker was removed while it was cut off. A second one restarted on an empty disk on the same side.
The two acknowledged records that `period close` did not wait for, and that the second worker's removal lost.

**Cause.** A removal relies on every active worker knowing of it, and an emptied or rolled-back worker forgets. It accepted replicas before its membership was confirmed, and any running worker could confirm it, even the removed one.

**Fix.** A worker accepts no replica until it is confirmed, by a majority of the coordinators or by confirmed workers of two domains that are active in the resulting membership.
Two such workers cannot both have been removed unknowingly: a drain waits until every other worker knows of it, and two unreachable domains need `--accept-loss`.

**Rejected.** The leader could count a worker that was removed while unreachable as a possible holder for ever. After the removal of a dead machine, any single failure would then block closes and removals.

**Tests.** `MembershipTest.removedWorkerAcknowledgesNothingWithEmptiedPeer` and `...WithRolledBackPeer`. The test of a restart without coordinators now has three workers:
with two, a restart beside a running peer cannot be told from a rollback beside a peer that was replaced.

**Cost.** While no majority of the coordinators runs, a restarted worker needs running workers of two domains instead of one.

## With an emptied coordinator

A coordinator that lost its disk together with the worker learned the old membership from one that was cut off, and the two were a majority of three. That was suspected from reading, and
`MembershipTest.removedWorkerAcknowledgesNothingWithEmptiedPeerAndCoordinator` then acknowledged about 3,600 records in all four seeds.

A coordinator that starts without a membership now neither repeats nor stores one until it has it from the log, or from a majority that excludes itself.

## With a restored coordinator

A coordinator that was rolled back together with the worker answered from its old disk, with the same result. `MembershipTest.removedWorkerAcknowledgesNothingWithRestoredPeerAndCoordinator` failed in all four seeds.

A coordinator whose [directory is a copy](bug-restored-directories-pass-for-restart.md) now answers no membership request until its log has caught up. So after a copy of most coordinators, input needs all of them or `cluster resume`, as billing does.

**Open for snapshots of volumes.** `MembershipTest.removedWorkerAcknowledgesNothingAfterRestoreOfPeerAndCoordinatorVolumes` is expected to fail. The records that the removed worker acknowledges have one copy on a member.
The four nodes have the same disks and messages as if the rest of the cluster had failed before the removal, and two of them had then restarted. Refusing both would end input after a restart beside one lost failure domain.
