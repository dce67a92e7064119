# Two deliveries fenced each other in a livelock

**How it showed.** On a busy machine, `DeliverIT` timed out after the broker's restart, with two `tally deliver` processes for one topic. In a repetition that kept their logs, they started 24 times at the same cursor.

**Cause.** A new producer fences the other process's producer, and each process retried after exactly 1 s. Once reading the cursor and committing a page took longer than that delay, each aborted the other's transaction. No event was lost or repeated.

**Change.** The delay is random, and doubles until a transaction commits.

| Run of `DeliverIT` | Starts of the two processes |
|---|---|
| Fixed delay | 38 |
| Exponential backoff, two runs | 7 and 6 |

**Tests.** `DeliverIT.deliversEachEventOnceThroughKillsAndBrokerOutage`, unchanged.
