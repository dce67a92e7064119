# A new leader delays confirmations by one read for each manifest (open)

**Found by** an independent, model-run trial of the fixes, at 7c9af059. Commit 85820ec6 caused it.

**How it showed.** With 300 batches since the backup and 100 ms per read, the first confirmation after a leader's restart took 33.3 and 33.9 s. It took 0.2 s before that commit, and 0.3 s just after a backup.

**Cause.** The [first check of the store's objects](bug-new-leader-confirms-behind-lost-object.md) reads those manifests one at a time, even if the leader's own backup has made them obsolete.

**Not fixed.** Concurrent reads, or a restart of the check after that backup, should shorten it; neither was tried. The commit stays, because the old bug confirmed records that no restore had.

**Test.** `known-bugs/new_leader_confirms_after_reading_all_manifests.py` is expected to fail.

**A lead from reading.** `BackupCoverage` discards the error of a failed check, so a recent manifest that stays unreadable may hold confirmations without an alarm.
