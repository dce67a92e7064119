# A reported 30 s stop of publication was the test's own timeout

**How it showed.** A script killed the worker of a partition with 700,000 keys, paused `ledger-0` a second later, and saw new totals only after 30.6 s. The suspect was the 15 s deadline of a state fetch.

**Cause.** `wait_for_outcomes` in `regressions/harness.py` read the totals twice per check, and each read first waited 15 s for the paused node.

| Two repetitions, with the leader's status polled every 50 ms | First | Second |
|---|---|---|
| Time that the harness reported | 31.2 s | 30.8 s |
| Longest time between two published batches | 1.00 s | 1.01 s |

**Change.** None in the product, where a fetch is canceled when its shard moves. The harness reads once per check.

**Tests.** `RecoveryFromLedgerTest.publishesIfALedgerNodePausesDuringAStateFetch`.
