# The dashboard's data

Followers forward the dashboard's request to the leader over the node protocol, and workers report their own stage times, because polls were too coarse to draw a batch.

Only the leader knows the backlog and the timelines. Redirecting the browser would break behind a tunnel or proxy, and an
HTTP call between coordinators would need a second kind of credential. A `ReportRequest` uses the existing connection; after
800 ms without an answer the follower shows its own view.

The first screenshot, at 280,000 records/s, showed batches of about 70 ms that were almost all map time, with no reduce
or commit. The leader polls every 100 ms, so it usually learned of the commit first and gave all earlier stages that time.
Workers now report when their last map output arrived and their last reduce task ended. The picture reversed: commit is the
longest stage, and map and reduce are each about a fifth or less.

The next screenshot, after a worker was killed, again showed three batches as all map: the recovery replayed them and
overwrote their times. The leader now ignores times that end after the batch's commit.

A profile of the reference workload showed `/metrics` at 0.04 cores. It listed every open descriptor and read the container
limits through JMX on each scrape. Those two gauges were dropped; `site_connections` covers the first.
