# A fenced cluster acknowledged input and served its old totals

Two independent, model-run tests restored a cluster whose former nodes kept running.

| Case | Cause | Fix |
|---|---|---|
| After a restart without a leader, the workers acknowledged input. | The fence was only in their memory. | It is in the worker's `history` file. A fenced worker verifies no peer, and it and the coordinators report the fence in the comparison without a leader. |
| A leader without a ledger never found the claim. | It probed only with a confirmed log. | `ClaimScanner` looks for claims meanwhile. It ignores batches, which an old log may lack. |
| HTTP and PostgreSQL reads returned the old totals as current. | The leader kept fencing the shards as usual. | It sends the fence of a fork, which ends reads and the lease. |

`archive pause`, the documented way back from a mistaken claim, ends all three. `ArchiveFenceTest` shows them. The cost: a fenced cluster answers no read, and
`cluster start` ends with its alarm. The first fix [waits for feature level 5](bug-additions-at-level-4.md).
