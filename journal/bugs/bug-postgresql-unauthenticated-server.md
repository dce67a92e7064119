# A cluster with TLS trusted any server at its database's address

A model-run reading of the manual found it. Without `sslmode`, the driver verifies no certificate and falls back to plaintext, and the ledger only logged a warning.

A cluster with TLS now refuses a URL that names another machine and has no `sslmode`. Defaulting to `verify-full` would have stopped billing only after the
upgrade, at the first connection. An explicit weaker mode still gets the warning.

`ClusterConfigTest.requiresAnSslModeForARemoteDatabaseUnderTls` shows it.
