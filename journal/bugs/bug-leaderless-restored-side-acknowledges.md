# Restored workers acknowledged input while no leader ran

- **Found by** an independent, model-run test of restores, at commit ffc0377a.
- **Symptom.** A worker, a ledger node and a coordinator of different domains were down, and the other nodes started on volume snapshots. They acknowledged 100 records, which were lost without an alarm when the operator put the current directories back.
- **Cause.** `LeaderlessVerification` allowed one missing domain of workers, and another one of ledger nodes. Those can be the only nodes that were not restored. The leader [already waits for one of them](bug-input-waits-for-worker-and-standby.md).
- **Fix.** The missing workers and ledger nodes must be in one domain together.
- **Test.** `ForkTest.refusesLeaderlessInputWithoutWorkerAndLedgerNodeOfDifferentDomains` and `regressions/leaderless_restored_side_acknowledges_input.py`, which billed 500 of 600 records without the fix.
- **Cost.** After a power loss, a worker and a ledger node of different domains that both stay down stop input without a leader too.
- **What remains.** If every node outside one stopped domain is restored from volume snapshots, no running node can tell that from a power loss ([known issue](bug-restored-directories-pass-for-restart.md)). Such nodes accept input, so export their records before you put the current directories back.
