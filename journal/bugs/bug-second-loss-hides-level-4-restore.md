# A loss of disks before the finalization ended the guards of a restore at level 4

- **Found by** an independent, model-run test of recent fixes, at commit fbaac9bb.
- **Symptom.** A cluster was restored at level 4, lost two workers' disks, and was finalized. It dropped a field that an omitted upgrade had appended, and billed 30 of 35.
- **Cause.** Such a restore is [inferred from the latest loss](bug-finalized-restore-lacks-guards.md), which the later one replaces.
- **Fix.** At level 5, the leader logs `restore_loss_number` if none is known, at least two losses are undismissed, and the cluster has batches from below level 5 and a timeline after its first. No format changes.
- **Test.** `regressions/second_loss_at_level_4_ends_restore_guards.py`, which failed without the fix.
- **Cost.** The condition also holds for two undismissed losses of disks in an upgraded cluster with an earlier restore or resolved fork. It then refuses unknown fields and posted corrections until `dismiss-loss`. The guards start one log entry after the finalization.
