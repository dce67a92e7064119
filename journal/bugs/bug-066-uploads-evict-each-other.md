# Concurrent uploads evicted each other for ever

**Found by** an independent, model-run stress test.

**How it showed.** Of 60 concurrent 8 MiB uploads, none was stored in 120 s. Large site frames got no acknowledgement for over 20 s.

**Cause.** At the memory limit, the oldest upload or frame, which is the nearest to its end, yielded to the first bytes of a new one.

**Fix.** An upload reserves its declared length at once. Only a stalled or a newer sender yields, or a very large upload to a small request; the oldest one that advances never does.

**A first version** let four slow uploads keep the memory from fast ones for minutes, as an independent, model-run test of the fix found. A slow upload now yields to one of half its size (`slowUploadYieldsItsMemoryToSmallerOne`).

**Tests.** `HttpServerTest.advancingUploadKeepsItsMemory` and `ConnectionLimiterTest.newestMessageYieldsToThoseThatAdvance`. The limiter's older test now lets 2 s pass, which makes its slowest sender a stalled one.
