# A client hung on a paused worker, after a timeout, in a callback or despite a signal

Independent, model-run tests of the clients found four hangs.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The worker is paused during a publication query. | The query was repeated on the same connection for ever. | The client moves after 20 s. That time doubles, because 40,000 sites rightly wait during a ledger outage. | `regressions/publication_query_waits_for_paused_worker.py` |
| `flush` follows an `awaitPublication` that timed out. | The wait stayed among the pending sends. | A wait ends with its call, and no other call waits for it. | `TallyClientTest.flushesAfterAWaitForPublicationHasTimedOut` |
| A callback calls `getStatus`. | The event loop waited for itself. | The getter runs at once, and the calls that must wait throw. | `TallyClientTest.answersGettersInACallback` |
| A signal handler raises `TimeoutError` in the Python client. | It passed for the socket's. | An error that a signal handler raised is passed on. | `regressions/python_client_ignores_signal_timeout.py` |

Cost: a few more connections while publication is stopped.

The first fix for signals took every error from a module outside the client and the standard library for a handler's. An independent, model-run test of it used a subclass of `socket`, and the client stopped resending.
It now looks for a function that got its caller's frame as an argument.

## One sender blocked others, and a resend exhausted `send`

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A sender leaves a query that the leader cannot decide. | Its worker kept the query in its only request. | The request is dropped, or after 5 s repeated without that query. | `ConfirmationRelayTest` |
| One site of a gateway is at a limit. | Its held frames took all of `maxPendingBytes`. | They count only for the sends of limited sites. | `TallyClientTest.blocksOnlyTheSendsOfALimitedSite` |
| `send` resends a lost file of 650 MB. | It waited for no acknowledgement between chunks. | It keeps two chunks in flight, as in the first send. | The independent script, which needs 3 GB of disk and is not in the project. |

Cost: a client with limited sites can take twice `maxPendingBytes`.

Open: a spool reads its log in order, so a limited site still blocks the others (`known-bugs/limited_site_blocks_spool.py`); it would have to move held frames to a further log.
An undecidable query also still delays its worker's other queries for as long as its sender waits. Partial answers need new fields in the poll. Neither was tried.
Skipping a limited site's entries in place was rejected on paper: the state has one acknowledged prefix for each file, so a restart would resend the other sites' later records, which can become `unverified_duplicate` rejects.
Storing a prefix for each site would prevent that, but a file with a skipped entry cannot be deleted, so the spool would still fill with the other sites' records and then block them.
Copying held entries to the end of the same log, also considered only on paper, needs no new format. It rewrites the whole backlog for each later entry, and each moved frame takes one of the 1,024 ranges that retention can exclude.
