# The inventory of a deleted backup hid a later backup's lost file

- **Found by** an independent, model-run trial of the archive's fixes, as a lead.
- **Symptom.** After the latest descriptor was deleted or lost, a new backup could have a lower key than that descriptor's inventory. If it lost a file, it passed as abandoned, and the verification did not name the file. Shown in a unit test, not on real processes.
- **Cause.** [An inventory](bug-backup-descriptor-without-files.md) applied to every lower key, and the next inventory inherited the omission.
- **Fix.** An inventory counts only while the store lists its own descriptor.
- **Test.** `BackupCatalogTest.reportsALostFileBeforeTheInventoryOfADeletedBackup`.
- **Cost.** After the deletion of the latest descriptor, an abandoned one is reported like a backup that lost a file.
