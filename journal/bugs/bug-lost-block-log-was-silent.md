# A deleted or zeroed block log raised no alarm

An independent, model-run test emptied one worker's directory, and deleted or zeroed only the block log of another. Each run lost 1,000 acknowledged records,
and `audit reconcile` printed `Balanced`. The [directory version](../possible-loss.md) is in another file, and recovery takes a last file without intact headers for a torn write.

| Option | Result |
|---|---|
| Reset the version if a start finds no log file | Misses zeros. One of 32 simulated damage pairs, with flipped bits, still raised no alarm. |
| Store the log's end after each sync | Adds a sync to each acknowledgement. Not built. |
| **Store the log's synced end with the version** | Chosen. It needs no further write. A start that finds a shorter log resets the version. |

The stored end does not advance without a leader, so damage to only the later blocks [leaves no evidence](../../docs/storage.md#detecting-lost-data), like a rollback to that time.
`regressions/lost_block_log_raises_alarm.py` and the `BLOCK_LOG_DELETED` cases of `PossibleLossTest` fail without the fix.

The changed timing made `raisesNoAlarmForOneDomainAtATime` fail on an older bug. A file's summary still listed the damaged blocks after their repair, so the next start found them damaged again.
Beside one lost disk of another domain, that raised a false alarm. The summary is now rewritten when a record is found damaged.
