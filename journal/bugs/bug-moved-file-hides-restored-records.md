# A file that a restore had moved hid restored records

- **Found by** an independent, model-run trial of the fix that moves the Parquet files of lost batches.
- **Symptom.** `records get` named billed batches as missing, and their records could not be reversed.
- **Cause.** The moved file also had restored batches. Retention had deleted their manifests, so no replay could export them again.
- **Fix.** If retention has deleted what the replay needs, the next export copies the moved file's rows up to the restore's claim into a new file. It takes the columns from the file, so appended fields stay. This also repairs an archive whose export has not run since such a restore.
- **What remains.** Between the restore and that export, lookups name the batches as missing. So they do for good if an earlier build's export has passed them, or if the files of two restores could both have them.
  The new file's descriptor still lists the lost batches' rejected and filtered ids, because no row names them.
- **Tests.** `RecordFileDamageTest.exportsTheRestoredRowsOfAMovedFileWhoseBatchesHaveExpired`, which failed without the fix, and `regressions/abandoned_file_hides_restored_records.py`.
- **Cost.** That export holds the file's rows in memory twice. Each start of an export makes one to three more listings.
