# A restarted worker accepted posted corrections during the resends

An independent, model-run trial restarted a worker of a restored cluster without a leader, before `dismiss-loss`. It accepted corrections whose originals were billed: 202 records were billed for 102.

**Cause.** A worker learns from each poll whether the restore's loss is open, and assumed that it was not until the first one.

**Fix.** With `restored=1`, a worker defers an HTTP request with corrections until its first poll.

**Test.** `HttpIngestTest.defersCorrectionsUntilTheFirstPollOnlyInARestoredCluster`, which got 200 instead of 503 without the fix.

**Cost.** In a restored cluster, such requests wait for a leader after a worker's restart, also after `dismiss-loss`. No format changes.
