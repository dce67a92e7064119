# Nothing checked which store a URL led to

Three independent, model-run tests found one case each.

| Case | Cause | Fix |
|---|---|---|
| A cluster that restarted on empty directories took over its archive, and its backups replaced the only copy of the totals. | A store without a batch counted as unused if its claim had the same cluster id. | A store with a backup is refused. The first claim names an entry of its metadata log, and only that log adopts it. |
| A ledger node uploaded to a copy of the archive, and the real one could not be restored. | The leader trusted the reported files. | The leader reads one byte of each upload before it writes the manifest. |
| After a move, a restore from the former store lacked the later batches. | The move wrote nothing there. | Each leader marks the former stores once they answer. `restore` and `verify` refuse a marked one, unless `--ignore-move` is or was given. |

A logged random id would not tell a copy from its original, and neither would the chain's position while the copy is current. The uploaded file does.

`ArchiveIdentityTest` shows all three. The costs: one small read for each batch and ledger node, and three additions at [feature level 5](bug-additions-at-level-4.md), `log_mark`,
`moves/` and the snapshot's `moves`. A former store that never answers a leader gets no marker.

## Two gaps in the first fix of moves

An independent, model-run test of the fixes found both.

| Case | Cause | Fix |
|---|---|---|
| After a mistaken restore and the documented move to an empty store, a restore from the former store succeeded with 100 of 200 records. | Any claim after the marker's position voided it, even one that preceded the move. | Only `restore --ignore-move` voids a marker, with an object in `ignored-moves/`. A restore also checks the markers again before its claim. |
| A cluster that was rolled back to before a move continued in the former store, with lower totals and no alarm. | The leader reads only manifests. | After the marker, the leader ends the former chain with a claim, which the existing probe finds. |

`ArchiveIdentityTest` and three scripts in `regressions/` cover them: `restore_accepts_store_left_after_fence.py`, `rolled_back_cluster_continues_in_left_store.py` and `restore_ignores_move.py`.

A cluster that has not moved makes no further request. If a fenced cluster moves while the restored one keeps the store, the next restore
from that store needs `--ignore-move`, since the store cannot show which cluster the operator kept.

## Open: a former store that has not answered since the move

`known-bugs/restore_accepts_unreachable_former_store.py` moves the archive during an outage of its store, and loses the cluster before that store returns. The restore accepts it, with 100 of 200 records.

The store then has the same objects as if the cluster had been lost at the start of the outage, and a restore has no other input. A cluster that is rolled back to before the move likewise has the same directories and store
as one that stopped there. So neither can refuse without refusing the ordinary case. Only the move could refuse, but moving away from a store that never returns is its main use, and billing would stay without an archive.

Two other sources of evidence were reasoned through, and not built. A lease in the store would have expired in both cases, as it does before every restore.
A note of the move on the administrator's machine would be missing wherever a restore runs on a new machine, and an unreachable store cannot be told the next one's URL.
