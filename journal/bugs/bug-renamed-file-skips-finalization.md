# A new cluster sometimes stayed at feature level 4

A model-run test saw it once: a plain `tally cluster start` exited with 0, and its new cluster raised `upgrade_unfinalized`.

**Cause.** The start finalizes only if no data is [older than its marker](bug-stale-marker-finalizes-upgrade.md). `File.lastModified` returns 0 for a file that a node has renamed since the listing, so that file counted as older.
The cause comes from reading; the race was not repeated on real processes.

**Fix.** `FirstStart` ignores an entry that no longer exists. It has no cost.

**Test.** `FirstStartTest`, with a dangling link in place of the renamed file. It failed without the fix.
