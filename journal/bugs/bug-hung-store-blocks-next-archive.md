# A hung store stopped billing beyond a pause or a move

Two independent, model-run tests blocked the writes to an archive's directory, or stopped reading an HTTPS upload.

| Case | Cause | Fix |
|---|---|---|
| After a move to a healthy store, no batch was published. | Hung writes held the ledger node's write slots, its uploads and the shared threads. | Threads and slots are per URL, and a request for another URL cancels the former uploads. Retention and the revocation lists also start again for each URL. |
| `archive pause` timed out while the first check of a store hung. | No change was logged during a start. | A pause, a resume or another URL cancels the check. |
| A stalled HTTPS upload never timed out. | `HttpURLConnection` waits for the blocked writer's lock when the SDK aborts it. | The SDK's Apache 5 client, which closes the socket. |

`regressions/hung_store_blocks_next_archive.py`, `hung_first_claim_blocks_pause.py` and `stalled_https_upload_never_times_out.py` show them. The costs: four
JAR files in place of one, and the threads and buffers of hung writes, which stay until their store answers.
