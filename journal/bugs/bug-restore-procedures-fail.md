# Five faults around a restore

Independent, model-run tests of the archive and of the operator's tools found them.

| Case | Fix | Test |
|---|---|---|
| The documented way past a gap failed, because the deleted manifests' receipts remained. | Refusing such a copy is right. The refusal of the gap and the manual now name the receipts. | |
| A copy without the empty `.temporary` was "not an object store". | `manifests` also identifies a store, and `.temporary` is created when needed. | `DirectoryObjectStoreTest.usesCopyWithoutEmptyDirectories` |
| Added ledger nodes were dropped silently. | The restore prints both counts and the `add-ledger` command. The shards' first nodes are part of the cluster's definition, so it cannot create the others itself. | `regressions/restore_drops_ledger_standby.py` |
| `archive status` took the claim for a gap. | It reports `continuous_batch`. `first_batch` still follows the claim, because a backup computes manifest indexes from it. | `RestoreTest.restoresRestoredClusterFromTheBackupOfAnEarlierTimeline` |
| `add-worker` chose a revoked name each time. | It also skips the names in the revocation list. | `regressions/add_worker_selects_revoked_name.py` |
