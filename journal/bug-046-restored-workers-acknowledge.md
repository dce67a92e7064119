# Restored workers acknowledged records before the fork was seen

An independent, model-run test of the operator's tools restored coordinators and workers under load, and put the current directories back as the alarm advised.
The records that the restored workers had acknowledged before the alarm were lost.

A worker accepted input as soon as its membership was confirmed. It now also waits, after each start, until a leader has compared the log with the workers and
every shard, or until a running, verified worker confirms that its `history` file is current (`PeerVerification`). Requiring an equal batch there failed, because
the file is written only twice a second; the peer allows a lag of two writes.

At first, input therefore needed a leader after a power loss, and so every coordinator. Now a worker that no leader has polled for 5 s makes the comparison itself (`LeaderlessVerification`).
It asks every ledger node and the workers of all domains but one for their stored marks, and allows them a lead of two writes, on its own branch only. What follows the backup of a stopped cluster is on another branch.
The result verifies no other node, so reads still wait for the leader's comparison.

What remains: input waits for the ledger, which may be the only node that was not restored. Several ledger nodes on one PostgreSQL database open no shard without a leader. A snapshot of running nodes that is
at most two writes old passes for a power loss. Billing still needs every coordinator or `cluster resume`: two of three cannot tell a power loss from the rollback of one of them that forgot an entry
which it had committed with the third, and [without the gate](metadata-log.md#preliminary-study-the-restart-gate) such entries were lost. `cluster status` prints that command.

`ForkTest.acknowledgesNothingOnRestoredWorkersBeforeTheLedgerIsCompared` fails without the fix. `RepairTest.confirmsMembershipAfterRestartWithoutLeader` had been weakened with it, and again cuts all power at once.
The two `WithoutLeader` scenarios of `ForkTest` check that restored workers still refuse input.
