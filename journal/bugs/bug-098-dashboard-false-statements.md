# The dashboard made false statements

Found by an independent, model-run test in Chromium, which compared the page with `cluster status` and `audit reconcile` during outages.

| It showed | Cause | Now |
|---|---|---|
| "Workers keep accepting records" with every worker down | A constant | No claim about input without a leader |
| "Waiting for input" while input was refused | Live workers were ignored. | A note, also in `cluster status`, if too few domains are live or every worker refuses input |
| An input rate of 0, then five times the real one, in a ledger outage | It counted planned records. | It counts what the workers admit, resends included, from their heartbeats. |
| A backlog of 0 under load | The leader learns of blocks only shortly before a cut. | It adds what each worker admitted since its last full report. |
| 30 of 60 rejects, and 0 after a restart | A counter of the ledger's process, without reused ids | The shards' open rejects. Counters that restart with a node are marked. |
| A visible batch that stepped back | A new leader assumes that the last intent was not published. | "unknown", like the backlog, until the ledger answers |
| "Fully replicated" with one of three ledger nodes down | The leader does not watch a node without a shard or copy. | The page and the gauge also require every ledger node's answer to the requests for metrics. |
| Partitions that added up to more than exist | It counted attempts. | Each counts once, for its preferred live attempt. |
| A low latency after a long stall and a failover; lines across idle time | Timelines cover one epoch. | The oldest unpublished batch comes from the plans, also for `unpublished_batch_age_seconds`. Gaps stay gaps. |
| "Alarm" instead of the state of replication; no missing coordinator | | Both |
| An alarm that ended during a ledger outage; old alarms that looked current | Only a status renewed it. | The leader renews a holder's last alarms. Without a leader, the page marks them as outdated. |
| "live" for a draining worker; "does not answer" for HTTP 401 | | "draining"; "Not authorized" |

A leader that was elected during a ledger outage cannot know the shards' alarms until they answer, and its gauge `published_batch` may be one too low meanwhile. Logging the alarms was not attempted; `RejectBudgetTest.keepsAlarmThroughALeaderChangeDuringALedgerOutage` is expected to fail.

`StatusReporterTest`, `SampleHistoryTest`, `LedgerNodeMetricsTest` and `DashboardIT` show it. No test reads the charts' pixels.
