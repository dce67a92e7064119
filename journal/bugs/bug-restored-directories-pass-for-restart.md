# Restored directories passed for a restart

Independent, model-run tests showed two restores without an alarm. With every node but one stopped worker restored, reads showed 10 of 20 records. With all workers restored from a recent copy, 10 acknowledged records were lost.

**Cause.** The files' content equals that after a harmless fault, as [two](bug-044-reads-after-restore.md) [earlier](bug-046-restored-workers-acknowledge.md) entries argue.

**Fix.** The files' change times differ, since no copy can set them. `CopyDetector` stores that of one file, and renews both once the cluster has accepted the directory.
A leader whose majority runs on copies waits for every worker and ledger node. A copied worker beside original coordinators counts as having lost data.

**Rejected.** Inode numbers are reused when a directory is deleted and copied back, and Java 17 reads no birth time on Linux.

**Tests.** `regressions/restore_beside_stopped_domain.py` and `regressions/recent_snapshot_passes_for_power_loss.py`, which were expected failures. The second now expects `input_possibly_lost`, since no log has forked.

**Cost.** Two small files at level 5. After a copy or a recursive `chown` of the whole cluster, its first start needs every node. Copying workers of two domains at once needs `dismiss-loss`.

**Open.** A snapshot of the volume keeps the change times, so every running node has the same disk and messages as after the harmless fault, and the earlier arguments hold.
`known-bugs/volume_snapshot_beside_stopped_domain.py` and `known-bugs/volume_snapshot_passes_for_power_loss.py` imitate that by deleting the stored time. A restore in place that skips an unchanged `copy-probe` has the same effect.

## Other evidence of a snapshot that was considered

These were reasoned through, and not built. A fix needs state that changed after the snapshot, was not restored, and is reachable at the start.

| Evidence | Why it fails |
|---|---|
| A counter outside the data directory | A snapshot of the machine restores it too, and a container loses it at every start. |
| The boot id, or the volume's device or id | A power loss changes the first. A rollback in place keeps the others. |
| Workers send their log ends to the ledger nodes while no leader polls. | That would pass the first script, whose ledger node runs, but not with that node paused too. To cover every record, an acknowledgement would have to wait for another role, so input would stop in its outage. |
| An orderly stop is recorded, and the next start waits for every node. | That would pass the second script, but not with a snapshot of running nodes. Every start after maintenance in which one machine fails would need an operator. |

When the stopped domain returns, `resolve-fork` has no log to adopt: workers store the last batch that they saw, but no plans.
