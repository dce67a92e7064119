# A discarded execution could become a checkpoint

Found by a model-run design review, and shown with a real leader among fake workers, not on real processes. It needs two executions of a batch that differ.

A worker stores a checkpoint once its attempt has committed the batch and a poll says that the batch is published. A worker that was cut off while the leader discarded its commit got such polls before its new assignment. A rebuild of the ledger from that checkpoint would show the discarded totals.

A poll now has the published batch only if every attempt that the worker reported is still assigned, in its shard's current view and generation. After a change of attempts, a worker's checkpoints wait for one more report.

`LeaderFaultsTest.confirmsNoBatchToAWorkerWhoseCommitWasDiscarded` shows it.
