# A fenced leader reports a batch that was never published

**Found by** an independent, model-run test of the operator's tools. The [fix of the opposite error](bug-fenced-status-omits-last-batch.md) caused it.

**How it showed.** A restore fenced a cluster whose next batch had an intent but no manifest. `published_batch` named that batch, so the restore seemed to have lost it.

**Fix.** The leader logs the end of its chain before the fence, and a fenced leader reports that end, or the batch that it has seen published if that is later.

**Test.** `regressions/fenced_status_shows_unpublished_batch.py`, which failed without the fix.

**Cost.** The fence can take one more metadata entry.
