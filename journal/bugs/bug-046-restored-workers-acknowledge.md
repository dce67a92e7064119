# Restored workers acknowledged records before the fork was seen

An independent, model-run test of the operator's tools restored coordinators and workers under load, and put the current directories back as the alarm advised.
The records that the restored workers had acknowledged before the alarm were lost.

A worker accepted input as soon as its membership was confirmed. It now also waits, after each start, until a leader has compared the log with the workers and
every shard, or until a running, verified worker confirms that its `history` file is current (`PeerVerification`). Requiring an equal batch there failed, because
the file is written only twice a second; the peer allows a lag of two writes.

At first, input therefore needed a leader after a power loss, and so every coordinator. Now a worker that no leader has polled for 5 s makes the comparison itself (`LeaderlessVerification`).
It asks the ledger nodes and the workers for their stored marks, and allows them a lead of two writes, on its own branch only. What follows the backup of a stopped cluster is on another branch.
The result verifies no other node, so reads still wait for the leader's comparison.

What remains: input waits for a copy of each shard, which may be the only node that was not restored. Several ledger nodes on one PostgreSQL database open no shard without a leader. A snapshot of running nodes that is
at most two writes old passes for a power loss. Billing still needs every coordinator or `cluster resume`: two of three cannot tell a power loss from the rollback of one of them that forgot an entry
which it had committed with the third, and [without the gate](../metadata-log.md#preliminary-study-the-restart-gate) such entries were lost. `cluster status` prints that command.

`ForkTest.acknowledgesNothingOnRestoredWorkersBeforeTheLedgerIsCompared` fails without the fix. `RepairTest.confirmsMembershipAfterRestartWithoutLeader` had been weakened with it, and again cuts all power at once.
The two `WithoutLeader` scenarios of `ForkTest` check that restored workers still refuse input.

## A recent snapshot

On real processes, all workers were restored from a snapshot that preceded ten acknowledged, unplanned records. The cluster started without them and without an alarm (`known-bugs/volume_snapshot_passes_for_power_loss.py`).
A restore file by file [is now detected](bug-restored-directories-pass-for-restart.md). For a snapshot of the volumes, no fix is possible while workers alone acknowledge: only their disks had those records, so every disk equals that after a power loss at the time of the snapshot. The allowance of two writes without a leader was not tried.

## Three finds of a second test

An independent, model-run test of these fixes found the following. Each has a scenario in `ForkTest`.

Workers and ledger that were restored beside current coordinators accepted input, and following the alarm `blocks_missing` lost it. Only nodes that were ahead of the log had been looked for.
After a start of all workers, the leader now allows input only once they have the log's blocks and checkpoints, or every partition has recovered. Comparing marks would not do: the leader's first poll
replaces them, so a second start would pass. The cost is that a cluster which has lost needed data for good also refuses input after its next full start (`acknowledgesNothingOnRestoredWorkersBesideCurrentLog`).
Until there was a leader, such workers still accepted input, since they asked no coordinator. They now ask a majority, which has every committed batch and which the membership needs anyway.
A coordinator without a leader has applied nothing after its snapshot, so it answers with the last allocation that it recovered (`acknowledgesNothingOnRestoredWorkersBesideCurrentLogWithoutLeader`).

A worker that accepted input without a leader stopped asking, and so missed a late worker that was ahead. It now asks until it is verified, and stops at the first node that is ahead (`stopsLeaderlessInputWhenLateWorkerIsAhead`).

Input without a leader waited for every ledger node, although another had a copy of each shard. One domain of ledger nodes may now be missing, as for workers.
Answers are evaluated a second after the request, so that a restored node cannot win by answering first (`acceptsInputWithoutLeaderAndOneLedgerNode`).

## A false suspicion of a restore

In simulator seed 8115, a new leader that reached no worker reported that the workers lack blocks, and advised a restore. While workers of several domains are silent, the alarm now names them instead
(`ForkTest.namesUnreachableWorkersInsteadOfSuspectingARestore`).
