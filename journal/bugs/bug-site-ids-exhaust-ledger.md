# Many site ids ended the ledger node at every start

Found by an independent, model-run test of the core. 1.5 million distinct site ids were acknowledged with no alarm, and a ledger node with 256 MB then ended with `OutOfMemoryError` at each start.

The audit state keeps counters for every site for ever, and only the leader's heap limited new ids.

A shard now reports when its sites may take a quarter of its heap. The leader then raises `site_table_full` and applies the limits of a full id index. The table also takes less heap. That was only part of a fix: those limits still admitted about 130,000 new sites per worker and hour, because a receiver could not tell a new site from one that it had not seen since its start.

At a limit, a receiver now asks the ledger about such sites. Confirmed ones have a bucket of their own, so a flood no longer starves a site that changes its worker. From half of the heap on, all others are refused.
A Bloom filter of the sites was not built, because a flood would pass at its rate of false positives. The cost: in that state, a site's first frame at a worker waits for a ledger node.

On real processes, a slow flood ended the node at 1.2 million sites before, and now stops at 480,000. `SiteTableLimitTest` shows it.
