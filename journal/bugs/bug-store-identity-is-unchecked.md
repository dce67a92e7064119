# Nothing checked which store a URL led to

Three independent, model-run tests found one case each.

| Case | Cause | Fix |
|---|---|---|
| A cluster that restarted on empty directories took over its archive, and its backups replaced the only copy of the totals. | A store without a batch counted as unused if its claim had the same cluster id. | A store with a backup is refused. The first claim names an entry of its metadata log, and only that log adopts it. |
| A ledger node uploaded to a copy of the archive, and the real one could not be restored. | The leader trusted the reported files. | The leader reads one byte of each upload before it writes the manifest. |
| After a move, a restore from the former store lacked the later batches. | The move wrote nothing there. | Each leader marks the former stores once they answer. `restore` and `verify` refuse a marked one, unless a later claim follows or `--ignore-move` is given. |

A logged random id would not tell a copy from its original, and neither would the chain's position while the copy is current. The uploaded file does.

`ArchiveIdentityTest` shows all three. The costs: one small read for each batch and ledger node, and three additions that release 0.4 ignores, `log_mark`,
`moves/` and the snapshot's `moves`. A former store that never answers a leader gets no marker.
