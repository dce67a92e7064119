# A stale side served old totals after the loss of two coordinators' disks

An independent, model-run test of the operator's tools found it. A partition isolated a coordinator, a ledger node and two workers, while the others billed. The other coordinators then started empty, and copied the old log.
Totals went backward, batch numbers were reused, and `resolve-fork` refused. `cluster resume` beside one emptied coordinator did the same.

**Cause.** The leader took any agreeing node that had kept running as proof of its log, and a ledger node took any coordinator that had kept running as proof of its view. Nodes that were cut off together have kept running, and agree.

**Fix.**

- Each Raft message carries the origin of its sender's log: lost, recovered, or verified since its start. Running nodes are evidence only for a leader whose majority is verified. Any other leader first [compares its log](../../docs/forks.md#after-a-restart-of-most-coordinators) with enough nodes to meet the other side.
- A ledger node needs a verified leader, a majority of coordinators that have kept running, or the views of all other ledger nodes.
- A coordinator that has lost its log refuses `cluster resume`, unless the others are a majority or none has a log.

**Failed attempt.** Only ignoring the fenced shards was not enough: the leader still fenced them, in an epoch that the other side had used.

**Tests.** `ForkTest.answersNoReadFromStaleSideThatEmptiedCoordinatorsJoin`, `...ThatRolledBackCoordinatorsJoin` and `refusesResumeBesideEmptiedCoordinator`.

**Cost.** After a restart of most coordinators, billing waits while a ledger node and workers of two domains are down. The fix [waits for feature level 5](bug-additions-at-level-4.md).

## A side with one worker domain

Reading suggested that a worker and a ledger node suffice to publish, while a leader on recovered logs accepted the workers of all domains but one. `ForkTest.answersNoReadFromStaleSideWithAllWorkerDomainsButOne`
failed in all four seeds, with two plans for one batch, a lower visible batch, or two primaries in one epoch.

Such a leader now also waits if a worker and a ledger node of different domains are silent, which costs availability with those two down after a restart of most coordinators.
Input stops too, which release 0.4 accepted: an independent, model-run trial saw `history_unverified` after a power loss with one worker and one standby ledger node down.
The test shows that billing and reads must wait. It does not show that for input, which workers without a leader accept with the same nodes down, by reading. [That stop is open](bug-input-waits-for-worker-and-standby.md).
If they share a domain, that is the loss of one domain, so it continues unless the coordinators' [directories are copies](bug-restored-directories-pass-for-restart.md).
