# SQL showed a template's old totals, and empty totals after a repair

Found by an independent, model-run test of the connectors. A database restored with `CREATE DATABASE ... TEMPLATE` answered with batch 1 after
batch 2. A `REPEATABLE READ` transaction that began before a repair read no totals, with no error.

The copy keeps the start time and the `xmin` that identify an instance. The repair's `TRUNCATE` empties tables for older snapshots too, but left
`shards`, which those still saw as confirmed.

An instance now includes the database's OID. The repair also truncates `shards` and writes its rows again, so an older snapshot fails with 55000.
Truncating `instance` instead would not cover readers with `allow_unconfirmed`.

`DataLossTest.failsQueriesInACopyOfTheDatabase` and `failsATransactionWhoseSnapshotPrecedesARepair` show it.
