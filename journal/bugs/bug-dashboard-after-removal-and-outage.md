# The dashboard is wrong after a ledger node's removal, an outage or an election

**Found by** an independent, model-run test of the dashboard in Chromium.

| How it showed | Cause | Fix | Test, which failed without the fix |
|---|---|---|---|
| "Not fully replicated", and the gauge at 0, after the removal of a dead ledger node | The leader kept counting its unanswered requests. | It forgets removed nodes. | `regressions/gauge_counts_removed_ledger_node.py` |
| "commit 0 ms" for a slow batch | The timeline was copied before the workers' times arrived. | Each sample renews the copy. | `SampleHistoryTest` |
| No timeline for batches of 25 s, beside one of 155 ms | Only the slowest batch of each sample was kept. | The 20 slowest are kept. | `SampleHistoryTest` |

**Cost.** None.

**Open, no fix tried.** After an election, the page keeps ageing a selected batch that it last saw unpublished, and a click on the stall's spike can open the batch before it.
The conflict alarms name only 20 sites, and their commands reuse one file name; whether the earlier fixes of the alarms ended those two was not checked.
