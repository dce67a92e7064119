# PostgreSQL served damaged and incomplete manifests

A model-run reading of the manual suspected it. On a server with `data_checksums=off`, one flipped bit made `manifests` show 70,472 of 4,936 records, and another
changed a stream id in `manifest_runs`. With the first page of `audit_log` zeroed, both showed 6,170 of 51,828. No query failed.

Manifests had no checksum, and the check for gaps began at the oldest row that was left, and omitted the rows that a rebuild had copied back.

Each shard now keeps a digest of all rows of `audit_log`, each row a checksum of its runs, and each row of `history_log` one of its manifest and commits.
Views, reads and the scrub compare them; a difference is XX001, and the usual rebuild follows. Expiry moves the share of the deleted rows to the next row,
because an update of the shard's row would wait for every running commit.

It costs two more statements for each batch, and a hash for each row that a query of `manifests` scans. That was not measured at full size.

`DataLossTest.servesNoDamagedManifest`, the two tests after it and `servesNoLogThatLacksABatch` show it.
