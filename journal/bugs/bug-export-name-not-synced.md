# A finished export could vanish in a power loss

**Found by** an independent, model-run test of public bug reports, by reading. A trace of the system calls confirmed it; no power was cut.

**How it showed.** `--output` synced the file and renamed it, but did not sync the directory. The runbook dismisses rejects after their export, so that file can be their only copy.

**Cause and fix.** `OutputOption` lacked the second sync, and now makes it.

**Test.** `SyncCallsIT`.
