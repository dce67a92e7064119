# Changes of the ledger nodes never ended, or stopped reads

An independent, model-run test of the operator's tools found three cases.

| Symptom | Cause | Fix | Test in `regressions/` |
|---|---|---|---|
| The only ledger node was lost, and could not be replaced at another address. | The addition waited for the lost node, and the removal for the addition. | While every primary is lost, the removal activates a joining node in the same entry, and `add-ledger` names that way. | `lost_only_ledger_cannot_be_replaced.py` |
| `remove-ledger` and `add-ledger` waited for as long as input arrived. | A handover needs a standby at the latest intent, and the next intent always came first. | The next intent waits for the handover. A drain needs only the batches up to its last handover. | `ledger_removal_starves_under_load.py` |
| After a removal, reads failed beside a restarted coordinator. | A ledger node waited for as many peers as it had ever heard from. | It waits for the present members. | `removed_ledger_blocks_reads.py` |

The cost: while a shard moves, publication can wait for 2 s in every 10 s.
