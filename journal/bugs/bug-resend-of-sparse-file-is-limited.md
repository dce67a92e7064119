# The resend of a file with many gaps was limited

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A file with 70,000 sequence gaps was sent in 4 s. Its resend dropped to 28 rows per second, and raised `site_openings_limited`.

**Cause.** `GapRateLimiter` forgot all gaps after every 65,536, which is less than one site may open in an hour, and counted them again.

**Fix.** It keeps two generations, and drops only the older one. Each holds one gap per 4 KiB of heap, and at least 32,768. A resend adds to neither.

**Tests.** `regressions/resend_of_sparse_file_is_limited.py` failed before. `GapRateLimiterTest.remembersTheLatestGapsUpToAShareOfTheHeap` also checks the bound, and was run only with the fix.

**Cost.** By estimate, up to a tenth of the heap, once sites have opened that many gaps. Memory is bounded, so older gaps still count again: below a heap of 391 MiB, that can be fewer than the default limit of one site.
