# A revoked worker acknowledged records that were not billed

An independent, model-run test of the core revoked a running worker of a cluster with `single_copy`. It answered 200 to input and to `/ready`, although no node accepted its messages.
Two paused workers that were revoked together did the same without `single_copy`, by replicating to each other.

**Cause.** No worker checked its own credential against the list. One that missed the upload could not get the list either, since every node port refuses it.

**Fix.** A worker defers input while its credential is revoked, until it has a new one. When a connection to a coordinator closes or is refused, `WorkerRevocationCheck` asks that coordinator over HTTP whether the credential is revoked.

**Rejected.** A resumed TLS session is refused without an alert. A 401 also answers a credential of an authority that the coordinator does not trust yet, so one outdated coordinator could stop all input during a rotation.

**Tests.** `regressions/revoked_single_copy_worker_acknowledges.py` and `regressions/revoked_workers_miss_the_list.py`. Both got status 200 without the fix.

**Cost.** Anyone who reaches a coordinator can ask whether a worker is revoked. A worker tries one request every 2 s to a coordinator whose connections keep failing.

**Limit.** Until a coordinator of this release answers, a worker that missed the list acts as in a partition. The records that it acknowledges stay on its disk, and need a new credential to be billed.
