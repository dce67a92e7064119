# With `autosave` in the ledger URL, no shard opened

Found by an independent, model-run test of the clients and connectors. With `autosave=conservative` or `always`, nothing was billed, and the log said
that PostgreSQL had been restored.

The driver's savepoint gave the row of `instance` the `xmin` of a subtransaction, which never equals the stored transaction id.

Connections now override the parameter with `never`. The ledger abandons a transaction at its first error, so it has no use for savepoints.

`PostgresSinkTest.ignoresAutosaveInTheUrl` shows it.
