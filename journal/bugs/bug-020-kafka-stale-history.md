# A stale history hid a restore, or rewound a Kafka source to offset 0

Independent, model-run tests of the connectors found both.

A source that could not reach the coordinators took over a partition, compared another source's commit with its own older history, and took that for a
restore. It rewound to offset 0, below the operator's offset on a mirror, and billed 220 records for 120. A source that started while the cluster was stopped
for a backup knew no batch, so the backup's last one passed as a later one. After the restore, 100 of 200 records were billed.

Both judged an event by a history that was older than it. Now only a history that was requested after the commits were read can cause a rewind. A commit
needs a batch after the first history that was requested after the acknowledgement, or, since an idle cluster plans none, the leader's statement that all input
up to the acknowledgement is planned. The metadata also keeps the offset at which an operator had the group start, and no rewind passes it.

The last commit before an idle period can take up to two more batch intervals.
A leader of an older release makes no such statement, and gets the earlier rule.

`OffsetCommitterTest` shows both.

An independent, model-run test of the fix found that `--until-caught-up` never ended in an idle cluster with one worker down and another restarted: the leader
could not make that statement, and planned no batch. It now plans empty batches while that lasts and a source reports a backlog of over 15 s. Trusting the
restarted worker would have made the statement false after a lost disk. See `UnreportedInputTest.plansABatchForAWaitingSourceAfterRestartBesideStoppedWorker`.

The same test suspected that a group whose offsets had expired or were deleted passed the operator's offset too, and it did. The source now takes that offset from its
state directory. See `OffsetAuditorTest.returnsToTheOperatorsOffsetAfterTheCommitHasExpired`.
