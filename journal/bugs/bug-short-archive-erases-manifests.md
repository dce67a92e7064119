# One coordinator's full disk made a ledger node delete its manifests

Found by an independent, model-run test of the core. A restarted ledger node answered 410 for batches that it and two coordinators had held.

It fetched from the first coordinator that was ahead, whose archive had expired old batches, and adopted that first batch.

Coordinators now report their first batch. A page that skips batches is accepted only from one that skips the fewest, and a silent coordinator is awaited for 5 s, which can delay such a rebuild by that time.

`ArchiveSourceTest` shows it.
