# A restore that ended early kept the Parquet files of the lost batches

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** `records get` listed a lost record and omitted a billed one, `records reverse` credited the lost record, and `records export` failed on the hash chain.
- **Cause.** The restored cluster reuses the batch numbers, and nothing compared a file's end position with the manifest at that index.
- **Fix.** Lookups and the export compare the last file's end with the chain, and `archive verify` that of every file. A restore, or else the next export, moves the files of lost batches to `abandoned-records/` and deletes their checkpoints. Nothing moves unless a restore has continued the chain, because missing manifests can be put back.
- A moved file can also have [restored batches](bug-moved-file-hides-restored-records.md).
- **Tests.** `RecordFileDamageTest.movesAFileOfLostBatchesOnlyAfterARestore`, in which the export accepted the file without the fix, and `regressions/restore_keeps_parquet_of_lost_batches.py`, whose total was -979.
- **Cost.** One more manifest read for each lookup. Lookups fail while the last exported batch's manifest is missing at the end of the chain.

## Two bugs that this fix caused

An independent, model-run trial of the fix found both at commit e51fb7c7. Their tests are in `RecordFileDamageTest`, and failed without the corrections.

- **Retention deleted unexported batches.** The move deleted both checkpoints, which retention took for an export that had never started, so `records get` listed 20 of 41 bytes. Without a checkpoint, a file in `abandoned-records/` now suspends retention, and the move copies the files before it deletes the checkpoints. Release 0.4.0 ignores that directory, so run the export before a rollback. Test: `retainsTheBatchesOfMovedFilesWithoutACheckpoint`.
- **A running `records export --follow` wrote its buffer after the moved files.** Exports and lookups then failed on the gap. The export now compares its position with the chain before each file and checkpoint, at the cost of one manifest read, and fails if it is abandoned. Since a restore can still fall between that check and the write, the move accepts a gap. Tests: `runningExportWritesNoBatchThatARestoreHasLost`, `movesAnAbandonedFileThatFollowsAGap`.
