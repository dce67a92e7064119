# A former PostgreSQL primary served old totals, and took shards back

Found by two independent, model-run tests, of the connectors and of users' procedures. The primary was paused, its standby was promoted, and the
primary resumed. A reader with both hosts read 1,000 records and then 100. In the second test shards returned to the former primary, and SQL
stayed at an old batch on both servers with no error.

A confirmation lasted as long as the server's process, and nothing can revoke it on an unreachable server. Each new connection went to the first
host that accepted writes.

`PrimarySelector` asks every listed host for its timeline, binds the sink to the highest, and closes the sink when a higher one answers. It stores
nothing: a remembered timeline would refuse the restore of an older base backup. `Confirmation` makes the confirmation a lease of 5 s, which only
a leader's fence renews. A shard without a lease on its server waits 6 s before it opens.

The lease applies only once the URL lists several hosts or the server has had a standby, so a single server stays readable under a stopped cluster.
With a lease, SQL fails while the cluster is stopped or leaderless, or a write takes over 5 s, and a start takes 6 s longer.

Not covered: a copy that the ledger never saw as a standby and that replaces a running server under one host name, and the rest of a lease on a
machine whose clock stood still.

`FailoverTest` shows it.

`FailoverTest.failsQueriesOnAPrimaryWhoseStandbyTheLedgerNeverSaw` is expected to fail. That server receives nothing after the copy, exactly like a single server under a stopped cluster, which must stay readable.

A standby that restores archived WAL never connects, so `archive_mode` now starts the lease too (`needsRenewalsOnAServerThatArchivesItsWal`). A single server that archives only for backups pays the lease's cost as well.
A lease on every server would cover the other copies. It was not adopted, because every single server would then fail SQL under a stopped cluster, which is documented to work.

`failsQueriesOnAServerThatResumesFromASnapshot` is expected to fail too, with a paused server in place of the snapshot. With a real one, no check inside the server can help, not even a lease: its state and its clock equal those with which it rightly answered.
