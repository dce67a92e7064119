# A replaced ledger node that returned served old totals

Found by an independent, model-run test of the runbook. The only ledger node was cut off and replaced under its host name. When it reconnected, it answered with batch 4 after its replacement had shown batch 56, and took over the replacement's links.

A single node confirmed nothing before a read, and nothing told two processes with one name and address apart.

The leader now logs a node's process before it fences it, and ignores earlier ones. Every read has the coordinators confirm the process of each holder, and a replaced process exits with code 2. A claim names the process that it replaces, so a delayed one cannot displace a later process.

The costs: a single ledger node now needs a majority of the coordinators and one round trip for each read, and a start takes one more log entry. The latest start wins, so a former machine that is booted again replaces its replacement.

`LedgerFailoverTest.replacedProcessAnswersNoReadAndHalts` shows it.

## Coordinators on old disks

Coordinators that were all restored to before the replacement confirmed the former process. On real processes it showed batch 4 after batch 17, until the leader found the fork.

To that process and the coordinators, this equals a restart of all coordinators; only the workers can tell them apart. Each answer now names the coordinator's start. A read needs one coordinator that has run since an earlier confirmation,
or a leader that has compared its log with the workers. The first attempt used the leader's condition for fencing a started shard, and failed: the former process satisfied that itself.

The cost: after all coordinators were down at once, reads wait for a leader and the workers, as after a power loss. By reading, a coordinator that was cut off with the former process, and is not restarted, can still vouch for restored ones.

`ForkTest.answersNoReadBetweenARestartOfAllCoordinatorsAndTheComparisonWithWorkers` shows it.
