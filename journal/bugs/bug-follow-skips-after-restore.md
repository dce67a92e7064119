# `ledger follow` skipped batches after a restore

An independent, model-run test of the operator's tools restored a backup under a follower. The follower waited until the ledger reached its cursor's batch again,
and its copy lacked 6 of 15 subscribers with no error.

The cursor had only a batch number, and a restore or a fork resolution uses numbers again. `FeedCursor` also keeps a visible batch with its plan time, and fails if
that batch is gone or has another time. It checks at the start, whenever it has caught up, and at the end, which costs two small reads per batch of a live feed.
An earlier cursor file has no time, so its first use detects only a ledger that is behind it.

The last assertion of `ForkIT.holdsBillingUntilTheExportIsSentAndStopsTheChangeFeed` covers it.
