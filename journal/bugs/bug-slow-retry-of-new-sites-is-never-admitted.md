# A slowly repeated request with many new sites was never admitted

An independent, model-run trial of recent fixes found it. A request with 40,000 new sites got 503 on an idle cluster at each attempt, if the attempts were 12 s apart.

The [quota of new sites](bug-burst-of-sites-exhausts-ledger-heap.md) caused it. Each deferral fetched the ledger's free count, which expired after 10 s.
From its first deferral on, a worker now fetches the count every 2 s. A longer lifetime would only have moved the threshold, and let workers use a stale count. The error also says when the count is missing.

`regressions/slow_retry_of_new_sites_is_never_admitted.py` shows it, and got `status=503` without the fix.
Cost: one small request every 2 s from such a worker, until it restarts.
