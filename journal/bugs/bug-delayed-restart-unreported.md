# A delayed update that showed a counter's restart was accepted

An independent, model-run test of the engine's fixes sent `session-totals` the counters 5,000, 100 and 6,000 by event time, with 100 arriving last. It billed 6,000 of 11,000 bytes without a reject.

A delayed update was compared only with the session's greatest counters. State version 2 now keeps the four latest updates by event time and the two around the longest earlier gap (`RecentUpdates`), and compares each update with them and with the counters at the end of the previous month.

The cost is 19 more integers in each session's state; the effect on speed was not measured. Finding every such restart would take all updates of a session, so one that arrives after four later updates of its month is still missed outside that gap. A source that reports periodically leaves its longest gap where updates are delayed. State version 1 gets the check with [an option](bug-session-counter-billed-again.md#clusters-of-release-04).

Tests in `SessionTotalsJobTest`: `reportsRestartInEveryOrderOfArrival` and `reportsDelayedUpdateBelowCounterOfEarlierMonth`. `reportsRestartThatArrivesAfterFourLaterUpdates` was an expected failure without the gap. `reportsLateRestartOutsideTheLongestGap` is expected to fail.
So is `reportsRestartWhoseCounterPassesTheOldOneBetweenUpdates`, for which [no fix is possible](bug-session-counter-billed-again.md#what-stays-open).
