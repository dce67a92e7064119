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

## The search page

The page is served by the ledger nodes, because every node refuses cross-origin requests, and a proxy on the coordinators would have to pass the reader's right on.
It calls the existing read endpoints, and cancels a response after 200 rows.

Its first screenshot showed the stream id 9007199254740993 as 9007199254740992. Only exported rejects quote large integers, so the page now keeps every number as text.
The browser test had passed, because it checked that id only among the rejects.

Playwright's own client certificates go through a proxy that ends the browser's TLS. The test instead imports the `.p12` file and `ca.crt` into Chromium's certificate database, as a user does.

## Commands in alarms

A role does not know where the operator's directory is, so `cluster status`, `audit reconcile` and the dashboard add `--directory`. A default for that option would have been
less code, but a command would then act on whichever cluster's directory is current. A unit test parses every alarm's commands with the real command line.
