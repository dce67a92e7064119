# A started ledger node served the old totals that its peer refused

Found by an independent, model-run test of the operator's tools. The coordinator and one ledger node were restored while the workers were down and the other ledger node was paused. That node answered 503 when it resumed, but the restored one showed 10 billed records after 20.

**Cause.** A started node skipped the [check for restarted coordinators](bug-037-replaced-ledger-node-returns.md#coordinators-on-old-disks), since its own shards wait for the comparison with the workers. It held no shard, and forwarded the whole read.

**Fix.** One of several ledger nodes answers no read, and is not ready, until a leader has told it since its start that the log was compared. The first attempt covered only a node without shards, and failed on real processes: the leader accepted the running node as proof, and gave the started one its shard back.

**Cost.** Such a node answers 503 if it starts while no coordinator leads. Nodes that kept running still answer.

**Test.** `LedgerFailoverTest.startedNodeAnswersNoReadBeforeTheComparisonWithWorkers`.

An independent, model-run test of the fix showed one more cost: with all workers down and a new leader, a restarted ledger node answers 503, while the other one still answers.
