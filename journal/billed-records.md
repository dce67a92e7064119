# Billed records and reversals

A dispute needs each record's outcome and key, and a manifest has neither. No option in this table was timed.

| Question | Options | Choice |
|---|---|---|
| A record's outcome | Archive the rejected ids; or replay the job | Replay. The key depends on lookup tables, whose loads depend on the state. The export therefore holds the whole state. |
| Orphans of a killed export | A manifest of files; or names that exclude overlaps | A file is named by the batch after its predecessor, and created only if absent, so listing the directory is correct. |
| The form of a reversal | A frame in a block; or a control command | A command with the billed key and amounts. No site can send one, the block format stays, and workers need no earlier tables. The planner marks repeated ids. |

The simulator's model took any negative sum for an overflow, so it rejected a record that followed a credit in one adjustment row, in 4 of 12 seeds.
Stale rows and the encoding of negative values were wrong guesses. The model now detects an overflow by a decrease of the sum.

A review found three faults. After an upgrade that appended a field, the command built its rows from version 0 of the job and was refused; with the current fields,
it then encoded the appended ones in their own format, which the leader could not decode (`regressions/reversals_apply_once.py`). A record that an earlier version had billed as
several rows would have been credited in part, and is now refused.

## Replacements, positions and cursors

| Problem | Options | Choice |
|---|---|---|
| `send --replace` must be repeatable | Give the registry entry a new stream; or register each replacement under a derived name | A derived name. The registry's format and its checks of earlier releases stay. |
| `send --replace` compared only the content with the latest entry. A replaced replacement and a copy of another file were billed twice, reversed content not at all, and a replaced name still took rows | Register before reversing; or check the names and the archive | Check. An early registration would leave a name replaced whose reversal was refused. The command reverses again after it registers, and every named send looks for a successor when it ends, so one of two concurrent commands sees the other. |
| An invoice's batch number can be used again after a restore | The batch's cut time; or the branch that planned it | The branch, which the log keeps for ever, while a cut time expires with its manifest. A bare number is refused after any restore, because the log does not record where a timeline began. |
| Kafka loses the last cursors | Log each cursor; store offsets in the cursor; or read the events after it | Read them. Logging leaves a window after each commit, and offsets change the cursor's format. Increasing timestamps separate these events from those before a reset. |

## Measurements

`tally feed benchmarks/workloads/tuvara.json` sent 90 million records for 20 million subscribers at 1 million records/s from 10,000 sites, to 3 workers, a ledger node and a coordinator with
1,000 partitions. The archive was a local directory with 925 MB of blocks. Memory and disk limited the size, and the page cache was warm.

| Restore on 4 CPUs, one run each | `restore`, s | `cluster start`, s | first read, s | Check |
|---|---|---|---|---|
| No checkpoint, 93 batches replayed | 5.5 | 24.6 | 30.4 | one key |
| A 407 MB backup of that cluster, no batch replayed | 2.2 | 8.7 | 11.1 | the MD5 of the sorted export equals the original's |

The replay is 3.7 million records/s with the JVMs' start, or 1.8 times the reference rate on these four CPUs. The targets of 90 million keys in 2 minutes and of 10 times real time were not shown.

The export was the worst gap: 190 CPU-seconds on 4 reserved CPUs, or 4.2 cores at 2 million records/s against a target of 1.1. In a profile, encoding took 66% of the samples, the replay 32%, and Parquet's dictionaries of numbers alone 17%.
Three changes were timed only together: no dictionaries of numbers, one conversion per run of equal digits, and a gather loop without calls.
Both builds ran at the same time on 34.8 million records, with a load average of about 100 on 32 CPUs, so only the CPU times mean anything.

| Build | CPU-seconds, three runs | Bytes per record |
|---|---|---|
| Before | 97, 88, 90 | 14.7 |
| After | 74, 71, 70 | 15.1 |

All 90 million records then took 147 CPU-seconds, or 3.3 cores at the reference rate, and 15.2 bytes each. The target of 16 bytes is met, and that of 1.1 cores is missed.
With one thread, the export cannot follow the reference rate at all. Writing whole columns instead of rows, and replaying partitions in parallel, were not tried.

Under the same load, `records get` took 7.5, 9.2 and 6.4 s for three keys, and their sums equalled the ledger. `ledger get` took 4.0, 4.1 and 3.0 s, mostly to start its JVM.
The lookup used about 4 CPU-seconds more, so the target of 2 s for a billion records is missed. It opens every file, and files are never merged.
