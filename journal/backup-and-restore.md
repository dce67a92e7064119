# Backup and restore

## Problem

The only consistent backup was a copy of a stopped cluster. The archive has every published batch, but a replay from batch 1 grows with age.

## Options

These were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the replay? | The restore writes the disks of a cluster whose ledger nodes lost theirs. The ledger's bootstrap, lineage replay and the intents' output digests do the rest. | A replay inside the command would be a second copy of that logic, on one machine. |
| Which images? | The latest stored checkpoint of each partition, whenever its turn comes. The restore logs a release that names them. | Pinning one release would delay the next releases. |
| Which metadata? | The encoded snapshot and entries that the leader already holds for the log copies | A new snapshot would occupy the state thread. |
| Planned batches that the archive lacks | The replay omits their allocations, and takes the result of a later replan from the archived plans. | Cutting the log at the first such allocation would lose later intents and replans of archived batches. |
| Several restores | The entries that start a timeline derive from its claim, so a replay can cross claims. | Requiring a backup in each timeline would leave a killed restore unrepeatable. |
| Revocations | Each list is archived when it changes. | A list inside the backup would miss up to 5 minutes of revocations. |

## Wrong guess

Keeping only the two latest backups would have stopped retention, which deletes batches only up to a backup of the retention's age. About eight older backups now stay.

## Not measured

The time to restore 90 million keys, and a backup's effect on latency; [20 million keys and the replay rate](billed-records.md#measurements) were measured later. A restore copies the whole audit trail, so its time also grows with `ledger_audit_bytes`.

## Deleted last manifests

A hash chain does not show where it ends, so a restore succeeded without the batches whose manifests had been deleted (`regressions/restore_misses_deleted_manifests.py`).

| Option | Cost | Result |
|---|---|---|
| Refuse if block files of a later batch exist | none | Wrong: blocks precede the manifest, so every crash in mid-batch would refuse |
| A marker beside the manifest, in parallel | no latency | A crash can leave the marker alone, and an intact archive would refuse |
| A marker after the publication | no latency | The last published batch can still be lost silently |
| **A receipt between the manifest and the publication** | one more sequential request per batch; not timed | Every published batch has two objects under different prefixes |

An old copy of the whole archive is a valid archive, and nothing inside it can show otherwise.
