# `tally backup` reported a valid backup while a restore refused

- **Found by** an independent, model-run trial of the archive's fixes.
- **Symptom.** With `archive_incomplete` raised for a lost block file, the command exited with 0.
- **Cause.** `BackupController.requestBackup` ignored the check of the store's objects.
- **Fix.** A check follows each backup at once. The request waits for it, and fails with the missing object's name.
- **Tests.** `ArchiveObjectLossTest.reportsNoValidBackupWithoutTheFirstManifest` and `regressions/backup_succeeds_while_restore_refuses.py`.
- **Cost.** The command takes one check longer.
