# Three ways in which a PostgreSQL ledger stopped

Found by independent, model-run tests of the connectors and of users' procedures.

**A long rebuild moved between nodes for ever.** A shard sends no status during a write, the leader moved it after 10 s, and the successor began the
write again. `ShardReplicas` now doubles that timeout at each such move until a batch is published, which covers every long write and a schema upgrade.
The abandoned attempts take up to twice the write's time, and after a long outage of the server a stuck holder is replaced later.
`ShardReplicasTest.doublesTheTimeoutOfASharedSinkAtEachMoveUntilABatchIsPublished` shows it.

**A backlog exhausted the heap.** A group of 16 MiB of packed rows became one `COPY` buffer of 530 MB. Commits, snapshots and rejects are now sent
whenever 4 MiB are buffered, in the same transaction. `PostgresSinkTest.sendsALargeGroupInStatementsOfBoundedSize` shows it.

**`pg_restore --clean` under a user's view stopped billing with no alarm.** It dropped the keys and triggers, could not drop the tables, and appended
the dump's rows. Repeated rows in `shards` prove that, so the ledger now empties the tables, creates the keys and triggers, and is rebuilt. Without its
triggers a schema is unconfirmed, so nobody reads the mixed rows. Any other lasting failure to open raises `ledger_database_unavailable`.
`DataLossTest.repairsARestoreThatAUsersViewKeptFromDroppingTheTables` and `MonitoredSinkFactoryTest` show it.
