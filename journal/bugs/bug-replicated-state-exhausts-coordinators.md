# Replicated state that no limit counted ended the coordinators

**Found by** an independent, model-run stress test. Coordinators with 96 to 256 MiB exited with `OutOfMemoryError`, without an alarm about memory.

| Trigger | Cause | Fix |
|---|---|---|
| About 70 sends with `--assign-ids` during an archive pause | The entries that await the archive were not plan memory, so the pause never gave them up. | They count four times, for the copies in snapshots. |
| Seven upgrades with JAR files of 7.5 MB | Superseded JAR files were not counted, and commands were planned at any usage. | They count likewise. At the limit, the leader answers a command over 4 KiB as busy and raises `plan_memory_full`; queued commands count too. |
| A credit of 1.2 million scattered records | Each id was a tree node, and each snapshot encoded all of them at once. | `ReversedIds` uses a `PackedIdSet`, whose layers are snapshot chunks from level 5. Reversals are refused at an eighth of the heap. |
| Enlarged registry entries | Only new keys were checked. | The limit applies to an update's net growth, and to that of the queued updates. |
| An idle cluster with an archive, by 1 MB a day | Only a batch's manifest frees the entries of idle time. | The leader plans an empty batch after one entry per 64 KiB of heap. |

A limit must not block what ends it. Small commands, such as an event consumer's cursor, pass up to twice the plan memory. An upgrade, which may repair a stalled job, is not measured against the plans.
Entries after the last intent count only while a batch awaits its intent.

From level 5, [only the latest entry of idle time is kept](bug-idle-entries-accumulate.md).

**Tests.** `ArchiveMemoryTest` failed without the fix, with 4.3 MB of entries in a pause and with unbounded entries of idle time. In `LeaderMemoryTest`, a fourth JAR file was planned and no queued command was deferred.
The tests of the reversed ids (`ReversedIdsTest`, `LeaderMemoryTest`) and of the registry (`SourceControllerTest`) were run only with the fix.

**Cost.** A pause reaches its gap sooner. Large commands wait for a release, and superseded JAR files can delay input until then. The empty batch causes a round of checkpoints, every nine idle hours with 1 GiB.
Below level 5, a heap of 1 GiB allows about a million runs of reversed ids. The snapshot has a new field at level 5.
