# A lost first manifest caused a full backup after every release

- **Found by** an independent, model-run trial of the archive's fixes, as a lead.
- **Symptom.** Under load, the leader wrote full backups without end, although none could replace the first manifest or a job's JAR file.
- **Cause.** [The fix for lost objects](bug-lost-object-confirms-records.md) started backups for every missing object.
- **Fix.** `RestoreObjectChecker` checks the first claim first, and marks its problems as affecting every backup. They raise the alarm and hold confirmations, but start no backup.
- **Test.** `ArchiveObjectLossTest.takesNoExtraBackupsWithoutTheFirstManifest`.
- **Cost.** None.
