# One missing manifest stopped all later backups of a leader

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** A backup that started while an unreleased batch's manifest was missing was retried for ever, and no other started.
- **Cause.** `BackupWriter` fixes its first manifest at its start, and only a new URL or a gap aborted it.
- **Fix.** After an invalid manifest, the backup is aborted as soon as a new one would start at a later manifest. An immediate abort would write the same checkpoints again and again.
- **Test.** `ArchiveIdentityTest.replacesABackupThatNeedsAMissingManifest`. Without the fix, it timed out waiting for a valid backup.
- **Cost.** The aborted backup's files stay until a later backup is valid.
