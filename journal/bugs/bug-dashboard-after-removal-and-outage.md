# The dashboard is wrong after a ledger node's removal, an outage or an election

**Found by** an independent, model-run test of the dashboard in Chromium.

| How it showed | Cause | Fix | Test, which failed without the fix |
|---|---|---|---|
| "Not fully replicated", and the gauge at 0, after the removal of a dead ledger node | The leader kept counting its unanswered requests. | It forgets removed nodes. | `regressions/gauge_counts_removed_ledger_node.py` |
| "commit 0 ms" for a slow batch | The timeline was copied before the workers' times arrived. | Each sample renews the copy. | `SampleHistoryTest` |
| No timeline for batches of 25 s, beside one of 155 ms | Only the slowest batch of each sample was kept. | The 20 slowest are kept. | `SampleHistoryTest` |

**Cost.** None.

## After an election, and in the alarms about rejects

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| "Unpublished for 10 min" for a published batch | The page kept the former leader's unfinished timeline. | It keeps only finished ones. | `DashboardIT`, in Chromium |
| A click on a spike opened the batch before the stall. | While a new leader cannot know whether the last intent was published, the age is that of the batch after it, but the number was the intent's. | The sample names the batch whose age it has. | `SampleHistoryTest`, `regressions/latency_spike_selects_wrong_batch.py` |
| "Slowest recent batch" of 640 ms after a stall of 27 s | Only batches with a timeline were compared. | The chart's samples count too, and the page says if there is no timeline. | `DashboardIT` |
| The alarm's commands, run for a second conflict, sent the first export again. | The file's name had only the site, and an export overwrites nothing. | The name has the batch of the latest open reject, also in the alarms of the reject budget. | `RejectReportTest` |
| 20 alarms for 30 sites with conflicts | The list is limited. | Each alarm then gives the number of sites. | `RejectReportTest` |

The tests of the first three failed without their fixes. Those of `RejectReportTest` were run only with them.
