# A truncated Kafka log released the watermark

Found by an independent, model-run test of the connectors. After a broker's power loss, ten unread messages became `late`.

**Cause.** A commit at or past the log's end counted as delivered before any consumer had compared the log.

**Fix.** A commit past the end counts as nothing delivered. For one at the end, `CommitVerifier` reads the last message once after a start or an outage. `--until-caught-up` waits for the same check.

**Tests.** `CommitVerifierTest`, `regressions/truncation_releases_watermark.py`.

**Cost.** One more fetch of each idle partition at the start.

**Open: one unexplained timeout.** In a full test run of 9ee8dea0 at load average 140, the script's last wait ended after 60 s with "the new records were not committed".
That run kept no output of the source, so the cause is unknown. The product is unchanged, and the script now prints the source's exit code and log.

Twenty runs did not reproduce it. Each billed 210 records and rejected none. All but the first four used an instrumented copy of the script.

| Commit | Condition | Runs | Time from the source's restart to the commit |
|---|---|---|---|
| 4abc840e | Unchanged script | 4 | Not measured |
| 4abc840e | All processes of one or two runs on one CPU | 4 | 10 to 18 s |
| 4abc840e | A new leader epoch before the lost messages | 1 | 7 s |
| 4abc840e | A 9 s pause of the broker during the group join, or of the broker or the source when the truncation is detected | 3 | 16 to 20 s |
| 9ee8dea0 | No added fault | 4 | 8 to 9 s |
| 98b8f0a2 | The first source runs 3 or 15 s longer, so that it can log its position | 2 | Not measured, under 40 s |
| 98b8f0a2 | The coordinator and the ledger node are paused for the second source's first 12 s | 1 | 22 s |
| 98b8f0a2 | The second source shares one CPU with six busy loops | 1 | 28 s |

The slower runs on one CPU took twice as long as the failed run to start the cluster, so CPU contention alone is an unlikely cause. An exit of the source, a stall of the source or the cluster, and slow disk writes are not excluded.

A later reading of the source, by a model, found no cause either. Nothing was run for it.

| Path | Reading |
|---|---|
| The killed member's session | It expires after 6 s, and the script waits 30 s before the second source starts. |
| A commit past the log's end | With a divergent offset, the consumer returns to it. Without one, it returns to its start. Both then commit. |
| No broker answers within 15 s of the start | The source exits with "no broker answers", which would look like this timeout. |
| The request for the leader's epoch takes over 2 s at an assignment | The commit's epoch is kept. If it exceeds the leader's, the client ignores the leader, and `StallDetector` does nothing until the log passes the position. This needs a restored broker, which the script lacks. |
