# A replaced ledger node that returned served old totals

Found by an independent, model-run test of the runbook. The only ledger node was cut off and replaced under its host name. When it reconnected, it answered with batch 4 after its replacement had shown batch 56, and took over the replacement's links.

A single node confirmed nothing before a read, and nothing told two processes with one name and address apart.

The leader now logs a node's process before it fences it, and ignores earlier ones. Every read has the coordinators confirm the process of each holder, and a replaced process exits with code 2. A claim names the process that it replaces, so a delayed one cannot displace a later process.

The costs: a single ledger node now needs a majority of the coordinators and one round trip for each read, and a start takes one more log entry. The latest start wins, so a former machine that is booted again replaces its replacement.

`LedgerFailoverTest.replacedProcessAnswersNoReadAndHalts` shows it.
