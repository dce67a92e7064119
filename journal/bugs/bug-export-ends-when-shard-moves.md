# An export ended when a shard moved

- **Found by** an independent, model-run test of the core. Its export of a large partition failed in one of three runs under load: the connection ended after 6 s, and no node exited.
- **Cause.** Under load, that script's ledger node is silent for longer than `ledger_failover_millis`, so its shard moves and returns; one passing run had four moves. A shard is briefly unavailable during a move,
  and `RowScan` failed at the first such result, when the response could no longer get status 503. The logs of the failed runs were not kept, so this cause is inferred from a script that forces the moves and ends the connection in the same way.
- **Fix.** Once it has delivered a page, a scan of partitions confirms the view and repeats an unavailable query every 500 ms, for 10 s.
- **What remains.** Scans of rejects and gaps are not repeated, because their positions belong to one store.
- **Tests.** `PagedReadsTest.readsEachTotalOnceAlthoughAShardIsBrieflyUnreadable`, which failed without the fix, and `regressions/export_ends_when_shard_moves.py`, which failed in one of two runs.
- **Cost.** An export whose shard stays unavailable fails 10 s later, or after one more timeout of 15 s.
