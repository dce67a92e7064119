# The allowance for a slow ledger concealed overloaded workers

**Found by** `AdmissionTest.liftsLimitIfLedgerLatencyIsIndependentOfBatchSize`.

**How it showed.** 90 s after the limit changed from the ledger's latency to the workers' CPU, visibility took 18.6 s instead of under 6 s.

**Cause.** The estimate of the ledger's latency falls only with publications, and the overloaded cluster had none for 18 s. The stale estimate raised the target delay, so the utilization stayed below the threshold that suspends partition moves. Two moves started, and their replay delayed batches for up to 60 s. A first guess, that the estimate never falls, was wrong: it fell after about six publications.

**Fix.** The allowance does not apply while the workers alone have spent more than the configured backlog time on the oldest batch.

**Remaining.** The scenario still fails for some seeds. In the first 3 s of the overload, before the utilization rises, the leader retried 47 map tasks and launched about 2,900 records for about 900 planned ones. The source of the other launches is unknown.

**A second cause.** One seed still took 18.9 s. Within 3 s of the end of the ledger's delay, two workers were marked as degraded and evacuated. Their last slow probes to a ledger node are the likely reason, since that node was no longer slow for most workers. For three slow-wait periods after a ledger node was slow, its links now count against no worker, and the seed passes.

**Tests.** The scenario above.
