# A limited site's oldest frame starved

An independent, model-run test of the clients sent a file at `max_site_openings_per_hour`. `send` failed with "no acknowledgement", although five records a second were billed.

An acknowledgement releases two frames. If both were limited again, they returned to the front of the queue in reverse order, so the older one was never the next to get a token. The queue is now ordered by the original sends.

`SiteClientTest.resendsALimitedSitesOldestFrameFirst` shows it.
