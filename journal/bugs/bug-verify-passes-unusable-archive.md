# `archive verify` passed archives that could not be used

Two independent, model-run tests got "The archive is intact" for an archive with another cluster's latest descriptor, and for one that had lost a Parquet file.
One flipped bit in an old descriptor also stopped the deletion of backups for good.

`verify` had its own, shorter list of checks. It now also runs the restore's read-only checks, and reads the previous backup, the revocation lists, the Parquet files
and the export's checkpoint (`ExportVerifier`). Batches without any backup are an error, not a note.
`BackupCatalog` deletes a damaged descriptor once two intact ones follow it; until then, `verify` names it.

`regressions/verify_passes_unrestorable_archive.py`, `verify_ignores_record_files.py`, `RecordFileDamageTest`, `ArchiveIT` and `BackupCatalogTest` show them. `verify` reads one more
backup and every Parquet file.
