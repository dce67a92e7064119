# Two disks that lose data together are logged as a possible loss

An independent, model-run test destroyed a receiver and its first replica while the third copy lagged by 150 ms. About 1,000 acknowledged records were lost in 3 runs of 3,
with no alarm, and `audit reconcile` printed `Balanced`. `input_lost` knows only blocks that one leader has seen.

| Option | Why not |
|---|---|
| Count the workers that started empty | A new cluster and added workers start empty too, and it misses rollbacks. |
| A random directory id in the log | Misses rollbacks and corruption. |
| Compare a worker's inventories | Misses the loss if the leader changes too. |
| Alarm only for neighbours on the ring | A receiver replaces its peers without telling anyone. |
| Acknowledge three copies | Every slow disk then delays input, and three lost disks are silent again. |
| **A rising directory version, logged by the leader** | Chosen. One number covers empty, rolled-back and corrupt directories, and replaces `started_empty`. |

The options were compared by reasoning. Three rules keep the evidence until it is logged:

1. A version rises only after its start's inventory is reconciled, so restarts erase nothing.
2. No inventory is reconciled while a worker of another domain is unreachable, or while a possible loss is unlogged.
3. `fully_replicated` waits until the raised version is synced, so a second loss within the fault model raises no alarm.

An entry changes the history mark and so raises the versions again. Logging them on a timer would never let an idle cluster rest, so they are logged once per release.

The alarm is conservative: it is also raised if the lost blocks had a third copy. The manual lists the [damage that leaves no evidence](../docs/storage.md#detecting-lost-data).

`PossibleLossTest` runs all pairs of damage kinds, with and without a restart of all nodes. `AlarmsAreJustified` fails any random seed in which one domain's damage raises the alarm.
`regressions/two_disk_losses_raise_alarm.py` loses 1,000 records on real processes. The first version of the corruption cases damaged only released blocks, which rightly raised no alarm; they now keep blocks unreleased. No separate model was checked.

## Closing the gaps

| Gap | Options | Result |
|---|---|---|
| A start stored an empty log end until its first sync. | Start from the recovered end. | Fixed. |
| A deleted earlier file left no evidence. | A summary without its file; a list of file ids beside the version. | The list: a summary comes late, and may be deleted with its file. The list is replaced in the same write as the version. A listed file's deletion waits for the next write. |
| The stored log end stood still without a leader. | Write it by itself, at the version's pace. | Fixed, for at most two syncs a second. |
| `audit reconcile` printed `Balanced` while read errors hid the only copy. | Fail on `disk_unreadable`; a separate alarm. | `input_unreadable`, since a bad sector beside an intact copy hides nothing. `input_unreported` fails the command too. |
| A rollback by under a second, and a directory's first second | Log a version before each acknowledgement. | Not built: input would need the coordinators. |

The first run of `bad_sector_fails_reconcile.py` still printed `Balanced`, probably because the emptied directory's first version was not logged yet; `fully_replicated` now waits for that entry.
The second raised a possible loss once the sector was readable, with every record billed: the file had no end marker. That alarm is conservative, and the script dismisses it.
