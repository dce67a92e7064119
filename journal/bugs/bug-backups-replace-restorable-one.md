# Backups destroy an archive that has lost a manifest

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The store failed over to a replica without the last manifest. `tally backup` still reported valid backups, which needed that manifest, and the second one deleted the last backup that could be restored.

**Cause.** `BackupWriter` compared the backup with the logged end of the chain, and read only the first manifest from the store.

**Fix.** Before it creates a descriptor, it reads the manifest at the logged end, and finds every manifest that the backup needs in the store's listing. Otherwise the backup waits, and names the missing object.

**Test.** `ArchiveIdentityTest.writesNoBackupThatNeedsAMissingManifest`; all four seeds failed without the fix.

**Cost.** One more read and one or two listings for each backup.
