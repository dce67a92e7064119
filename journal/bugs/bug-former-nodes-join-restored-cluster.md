# Nodes from before a restore lost records and stopped the restored cluster

Independent, model-run tests of the operator's tools, the archive and the timelines found three cases.

| Symptom | Cause | Fix | Test in `regressions/` |
|---|---|---|---|
| Former workers that reached the restored leader kept acknowledging records that were never billed. | A restore began the membership's version again, so both memberships had the same one. | The version's upper 32 bits are the restore's timeline, the *generation*. Former nodes adopt the restored membership, and no leader raises its version into a later generation. | `former_workers_acknowledge_beside_restored_cluster.py` |
| A former ledger node removed the restored `ledger-0`. | Lists of ledger nodes were merged although a restore reuses their names. | A list carries its generation, and one of an earlier generation is ignored. | `former_ledger_removes_restored_one.py` |
| One former ledger directory stopped the cluster at a fork that `resolve-fork` refused. | Its last publish intent counted as a lost batch, although the restore had dropped it on purpose. | A restore is logged as an abandonment, so marks from before it are no evidence, and such copies are replaced. | `former_ledger_directory_stops_restored_cluster.py` |

Release 0.4 reads the version and the abandonment as it did, and ignores the list's generation. A cluster that 0.4 has restored gets these fixes with its next restore.

The cost: a restored cluster no longer takes a worker's checkpoints as evidence of a fork, only its `history` file.
