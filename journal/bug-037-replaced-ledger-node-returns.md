# A replaced ledger node that returned served old totals

Found by an independent, model-run test of the runbook. The only ledger node was cut off and replaced under its host name. When it reconnected, it answered with batch 4 after its replacement had shown batch 56, and took over the replacement's links.

A single node confirmed nothing before a read, and nothing told two processes with one name and address apart.

The leader now logs a node's process before it fences it, and ignores earlier ones. Every read has the coordinators confirm the process of each holder, and a replaced process exits with code 2. A claim names the process that it replaces, so a delayed one cannot displace a later process.

The costs: a single ledger node now needs a majority of the coordinators and one round trip for each read, and a start takes one more log entry. The latest start wins, so a former machine that is booted again replaces its replacement.

`LedgerFailoverTest.replacedProcessAnswersNoReadAndHalts` shows it.

## Coordinators on old disks

If all coordinators are restored to before the replacement, they confirm the former process. On real processes it showed batch 4 after batch 17, until the leader found the fork. That is a known issue, and no fix was attempted.
To that process and the coordinators, it equals a restart of all coordinators, during which reads continue. Only the workers can tell them apart, so a fix would make those reads wait for the workers.
