# Limits held back the wrong input

Independent, model-run tests of the core and of the operator's procedures found three cases.

| How it showed | Cause | Fix |
|---|---|---|
| After a site had opened 200,000 streams, its continued stream was deferred. | The receiver forgot streams in the order of their opening, so the busiest one counted as new. | Streams that were extended have their own map, in which use renews them. A resend does not extend. |
| 150,000 corrections of scattered rejects slowed to 28 a second, and blocked their site's new streams. | A correction keeps its sequence, so each opened a gap. | Corrections take tokens only while the cluster's id index is at a limit. |
| A site that was limited for a rewind could send nothing without a quorum. | Only a planned batch granted credit. | 3 s after a batch is overdue, the worker grants a fixed credit each second. |

Letting the resend limit expire was not built: a rewind would then fill the logs in seconds of an outage, and stop every other site.

The second map can take about 10 MB of a worker's heap (calculated). A sender that imitates correction streams is now bounded only by the cluster's limit, as one that invents site ids is.

`GapRateLimiterTest` and `RefusedSiteSetTest` show the three cases.
