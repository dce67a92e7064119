# The Kafka source and `tally deliver` kept their first addresses

Found by independent, model-run tests of the connectors and of public reports. After a coordinator was moved, or all workers or ledger nodes were replaced, both hung without an error.

**Cause.** They read `cluster.conf` once, and wait for the cluster without a timeout.

**Fix.** `CurrentConfig` reads the file again when it changes, and each attempt or session takes the addresses from it. A request that has waited 90 s logs a warning.
They do not follow the logged membership, so a copy of the file on another machine must be updated.

**Test.** `regressions/replaced_workers_stop_source.py`. The fix costs one `stat` for each request.
