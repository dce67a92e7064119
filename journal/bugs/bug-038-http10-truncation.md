# Truncated totals looked complete over HTTP/1.0

**Found by** an independent, model-run test of the ledger.

**How it showed.** Behind nginx's default proxy settings, a scan whose node was killed gave status 200, exit code 0 and 15,270 of 600,000 rows.

**Cause.** Without chunks, the end of the connection was the end of the body.

**Fix.** A streamed response to HTTP/1.0 is buffered and sent with its length, or refused with 505 beyond 256 KiB. Refusing all of them would have broken lookups behind such a proxy, and an end marker would have changed three formats.

**Test.** `HttpServerTest.sendsNoStreamWithoutLengthOverHttp10`.
