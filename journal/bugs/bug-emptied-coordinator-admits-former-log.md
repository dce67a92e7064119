# In a restored cluster, an emptied coordinator followed coordinators of the former cluster

- **Found by** an independent, model-run test of the core. Two coordinators were replaced on empty disks, and the third started on its directory from before the restore. Its log won an election, and billing stopped without an alarm.
- **Cause.** `TimelineGuard` uses the applied mark once the stored one has been applied. The mark of an empty log names branch 0, which a restored Raft log does not list. So the guard kept the empty mark until the next restart, and admitted every peer.
- **Fix.** `ReplicatedMetadata.hasApplied` is true for a mark without entries.
- **Test.** `ReplicatedMetadataTest.restoredLogHasAppliedTheMarkOfAnEmptyLog`, which got false without the fix.
- **Cost.** None.
