# Access did not end with a credential

Found by independent, model-run tests of the archive and of security.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore, `revoke` succeeded and the credential stayed valid. | The restored list's version was below the credential's generation. | A revocation's version is at least the current time in milliseconds. Unlike a jump at the restore, that also covers an old copy of the directory. | `SavedCredentialsTest` |
| A worker that missed a revocation billed the revoked site while no coordinator ran. | It asked only coordinators, and served before an answer. | It also asks up to 8 other nodes, and serves clients after their answers. | `RevocationServiceTest` |
| An open connection outlasted its certificate and its authority. | `TlsSession` checked only revocations again. | It also checks expiry and issuer. HTTP closes the connection, because a 401 would fail a client that has a renewed file. | `TlsSessionTest` |
| A restore trusted a retired authority. | Nothing archived recorded the retirement. | `finish` adds an entry for it to the revocation list, which is archived. That [waits for feature level 5](bug-additions-at-level-4.md). | `SavedCredentialsTest` |
| A removed node kept its credential. | The removal did not revoke it. | It does now, [unless a worker has not confirmed its removal](bug-removal-revokes-unaware-worker.md). A marker file lets `cluster init` serve a later node of that name. | `SecurityIT` |
| `records get` needed a credential that can send usage. | The schema's route was for senders only. | Readers may use it. | `SecurityIT` |
| `revoke` of a mistyped name succeeded. | No check. | A name without a file is refused, unless `--unknown-holder` is given. Site ids are only reported, since a range may include unused ones. | `SecurityIT` |

**Cost.** A starting node serves clients up to 2 s later if a peer is silent, and 10 s if all are. Each node keeps up to 8 more connections. Nodes reconnect at the end of a rotation, and when a replaced certificate expires.

**What remains.** If every data directory is restored from an earlier copy, only the administrator's directory has the later revocations, until `revoke --upload` runs; `cluster status` there names the nodes.
`known-bugs/restored_nodes_accept_revoked_site.py` shows it. Asking peers and [updating `hosts/`](bug-054-revocation-undone.md) do not cover it, since no running node has the later list. Nothing else was tried.
The same holds for a node that reaches no peer with the list. A rotation that release 0.4 finished left no record. `move-coordinator` and a restore do not revoke the credentials on the former hosts.

The scripts that found these faults failed before the fixes, and each new unit test failed with its fix disabled.

## An expired worker with `single_copy`

An independent, model-run test found that such a worker still acknowledges input on a connection that was open before its own credential expired. This was judged to break no promise, and is unchanged.
The worker is in the state of one that is cut off: the records are on its disk, `input_unreported` holds the watermark and the worker's removal, and `audit reconcile` exits with 1. After the renewal, all 209 records of that test were billed.
Unlike a revoked worker, it is expected to return. Without `single_copy`, it acknowledges nothing.
