# An idle cluster kept every entry of idle time for the archive

**Found by** an independent, model-run stress test: after 100 idle seconds, the next manifest had 1,200 more bytes.

**Cause.** An idle leader logs the expiry time every 2 s, and the coordinators kept each entry until a batch's manifest took it.

**Fix.** From feature level 5, such an entry replaces one that directly precedes it in the same branch. It overwrites both values of that entry, and a replay already counts omitted entries by the next link.
The archived copy says how many entries it replaces, so the simulator still accounts for each entry of the log. Below level 5, an [empty batch](bug-replicated-state-exhausts-coordinators.md) bounds them.

**Test.** `ArchiveMemoryTest.keepsOnlyTheLatestEntryOfIdleTime`, which failed without the fix, and `regressions/idle_entries_accumulate.py`.

**Cost.** A new field at level 5.
