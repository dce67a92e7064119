# A stale marker of the first start finalizes an upgrade

**Found by** an independent, model-run trial of [the fix that added the marker](bug-new-cluster-keeps-base-level.md).

**How it showed.** One node of an upgraded cluster was started while the data volume was not mounted. With the volume back, the next `cluster start` finalized the upgrade, which ended the rollback.

**Fix.** The marker counts only if no data directory has an entry that is older than it. The next complete start deletes it either way.

**Test.** `FirstStartTest`. The trial's script, which needs a build of 0.4.0, failed before the fix.

**Cost.** None. If file times are wrong, a new cluster stays at level 4 with the alarm `upgrade_unfinalized`.
