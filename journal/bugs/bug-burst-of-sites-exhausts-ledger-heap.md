# A burst of new site ids passed their limit

An independent, model-run test of unusual data found it. Workers acknowledged 2.7 million new sites against a limit of 546,133, and the ledger node ended with `OutOfMemoryError`, and again at `audit reconcile`.

Workers refused new sites only after the ledger had counted too many. From feature level 5, each receiver counts the sites that it has admitted and that the ledger has not confirmed, and defers input beyond its share of the free ids.
The ledger's answer carries both the confirmations and the free count, so no site is missing from both. A receiver asks only from 1,024 unconfirmed sites on.
The audit's totals now sum the shards' columns, and its table of sites is merged without an object per site. That table is also streamed (`TableStreamTest`), since its JSON still ended the node at 540,000 sites.

`SiteTableLimitTest.defersABurstOfNewSitesBeforeTheLedgerHasCountedThem` shows it; without the fix, the burst was admitted. `NewSiteQuotaTest` has the arithmetic.
Cost: a request with more new sites than a worker's share is deferred until it is split. While no ledger node answers, a worker admits only its share of 131,072 sites that it does not remember, and at least 8,192.
