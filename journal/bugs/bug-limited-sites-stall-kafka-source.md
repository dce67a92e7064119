# Many limited sites stopped the Kafka source for all other sites

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** A producer's 600,000 invented site ids filled the ledger's table. After 120 s, under 300 of a known site's 601 messages were billed, and the source had logged up to 82 MB.

**Cause.** The client retried every limited site twice a second, and did not count a retry in flight as limited. With one frame per site, the source took those frames for ordinary backlog, and stopped fetching.

**Fix.** `limitedBytesBySite` includes the retries. The delay of a retry grows with the number of limited sites, so that a client retries at most about 5,000 per second. The warning lists 20 ids.

**Tests.** `SiteClientTest.countsTheRetryOfALimitedFrameAsLimitedUntilItIsAcknowledged` and `boundsTheRetryRateOfManyLimitedSites` failed without the fix. The original case now bills all 601 messages; it is too slow for `regressions/`.

**Cost.** With 100,000 limited sites in one client, each waits up to 20 s after its limit ends.
