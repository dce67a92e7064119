# An unacknowledged block stopped expiry, the watermark and file sends

**Found by** an independent, model-run test of the core.

**How it showed.** A worker that reached only the leader stored one request and refused it. For as long as its links were broken, no key expired and `send --assign-ids` failed.

**Cause.** The leader awaited every block with a live copy, but plans only blocks in two domains.

**Fix.** `AwaitedBlocks` omits a block that only degraded workers of one domain list, if every worker is reconciled. The leader then needs a report from every domain, not from all but one, to conclude that earlier input is planned.

**Test.** `UnreportedInputTest.awaitsNoUnacknowledgedBlockOfWorkerWithBrokenLinks`.
