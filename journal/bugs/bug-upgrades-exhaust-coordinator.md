# Upgrades with large JAR files still ended a coordinator

**Found by** a repetition of the model-run stress test of the [limit on replicated state](bug-replicated-state-exhausts-coordinators.md).

**How it showed.** In some runs, about the eleventh upgrade with a JAR file of 7.5 MB ended a coordinator of 256 MiB, although the plan memory was within its limit.

| Cause | Fix |
|---|---|
| The leader sent both JAR files to the validating child process as one JSON string, and allocated 137 MB for it. | It streams them without a copy. |
| Four cached class loaders each kept an expanded JAR file, of up to 64 MiB. | Two are cached, and their entries stay compressed. |
| Each snapshot copied all JAR files into its first chunk, and so lengthened the log's interval too. | From level 5, each file is a chunk that shares the array of its log entry, and is written once. |

**Tests.** `UpgradeProbeTest.sendsBothJarsWithoutCopyingThem` and `JobArchiveTest.keepsEntriesCompressed` each failed without the fix, with over 130 MB allocated. `JobRegistryTest.sharesAJarWithSnapshotsFromFormatVersion5` needs the new method, and ran only with it.
On real processes, no node exited in four runs of the original case, in 120 upgrades with three coordinators, or with 160 MiB and files that expand to 62 MB.

**Cost.** A node compresses the entries of an upgrade's JAR file once. The snapshot has a new field at level 5.
