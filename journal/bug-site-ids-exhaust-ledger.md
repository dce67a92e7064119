# Many site ids ended the ledger node at every start

Found by an independent, model-run test of the core. 1.5 million distinct site ids were acknowledged with no alarm, and a ledger node with 256 MB then ended with `OutOfMemoryError` at each start.

The audit state keeps counters for every site for ever, and only the leader's heap limited new ids.

A shard now reports when its sites may take a quarter of its heap. The leader then raises `site_table_full` and applies the limits of a full id index. The table also takes less heap. This is only part of a fix: those limits still admit about 130,000 new sites per worker and hour, because a receiver cannot tell a new site from one that it has not seen since its start.

`SiteTableLimitTest` shows it.
