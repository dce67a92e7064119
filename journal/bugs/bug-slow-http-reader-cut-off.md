# A slow HTTP reader was cut off although it never stopped

An independent, model-run test of public reports found it for `ledger export`, and it remained for other readers.

The timeout of 30 s restarted only when the socket had taken a whole page of a response, which can have megabytes.

`HttpExchange` now writes parts of 64 KiB, and each restarts the timeout. Uploads have the same minimum rate.

`HttpServerTest.sendsALargeChunkInPartsThatEachRestartTheTimeout` shows the parts. The fix costs one timer and one chunk header per part.
