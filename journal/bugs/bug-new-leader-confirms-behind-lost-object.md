# A new leader confirmed records behind a lost object

- **Found by** an independent, model-run trial of the archive's fixes.
- **Symptom.** While `archive_incomplete` held the confirmations, the leader was killed. Its successor confirmed them, and a restore refused the archive.
- **Cause.** `BackupCoverage` had no problem to report until its first check returned.
- **Fix.** An unfinished first check counts as no coverage. That check also runs during a pause, and a failed one is repeated at the usual retry interval.
- **Test.** `ArchiveObjectLossTest.confirmsNothingBeforeANewLeadersFirstCheck`.
- **Cost.** After a change of leader, confirmations wait for one read of each manifest since the latest backup. Publication does not wait.
