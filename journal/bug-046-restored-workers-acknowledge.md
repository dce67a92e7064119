# Restored workers acknowledged records before the fork was seen

An independent, model-run test of the operator's tools restored coordinators and workers under load, and put the current directories back as the alarm advised.
The records that the restored workers had acknowledged before the alarm were lost.

A worker accepted input as soon as its membership was confirmed. It now also waits, after each start, until a leader has compared the log with the workers and
every shard, or until a running, verified worker confirms that its `history` file is current (`PeerVerification`). Requiring an equal batch there failed, because
the file is written only twice a second; the peer allows a lag of two writes.

This costs availability: after a restart of all workers, input needs a leader and the ledger, where a majority of the coordinators sufficed. Senders keep their
records meanwhile. Running workers accept input without either, as before.

`ForkTest.acknowledgesNothingOnRestoredWorkersBeforeTheLedgerIsCompared` fails without the fix. `RepairTest.confirmsMembershipAfterRestartWithoutLeader` required
the old behavior; its workers now lose power in turn.
