# Unsealed keys and lost deferrals

## Keys that an earlier release evicted

Their totals restarted unless the operator ran `tally job seal-keys` before the first record: a count of 2 became 1. An upgraded cluster now plans no record until a decision is in the source registry.

| Option | Outcome |
|---|---|
| Wait if the current pipeline has `finalizeWhen` or `expireAfter` | Rejected. The log keeps only the current job version, and an earlier one may have evicted. It also stops jobs whose predicate never matched. |
| Wait if a shard's audit trail has final rows | Chosen. Every evicted key with output has one, and none expires. The trail must first have reached the last batch of the earlier release. |
| Seal without an operator | Rejected. A final row does not say whether `restartState` evicted it on purpose, sealing cannot be undone, and the tombstones of years of keys may not fit the workers' heaps. |

The leader logs the decision by itself for `period-totals`, for a job at version 0 that evicts only by windows or restarts, and for a ledger without final rows. Exempting later versions too was wrong, since an earlier version may have had `finalizeWhen`. Such a job can be sealed only while the decision is pending.

`seal-keys` used to scan the ledger while batches of the earlier release could still be unpublished, and so miss their keys. It now publishes a batch first. The refusal of upgrades before sealing is deleted, since no record is planned then.

`regressions/evicted_keys_are_sealed.py` replaces two engine tests, with data that releases 0.1.0 and `cb435ba5` wrote. It cannot set the clock, so its time-dependent predicate reopens the key as time advances. `RestartedTotalsTest` keeps the backward jump.

## A deferral that no leader logged

A worker tells a limited site to retry within 10 s, and crashes before its next report. Those 10 s counted as idle time.

Logging each deferral before the answer would put the leader into the path of input. Instead, key expiry pauses whenever a deferral may have been lost: while a worker misses an allocation's poll, and for 10 s after a worker's failure or restart, or an election. Such a pause used to need a batch per interval, so an idle cluster would have logged ten after each fault. The idle time entry now carries the pause.
