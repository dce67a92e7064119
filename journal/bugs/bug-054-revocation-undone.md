# A revocation was undone by an old directory or a restore

**Found by** an independent, model-run stress test.

**How it showed.** A revoked site was billed again after a repeated `revoke` from a backup of the administrator's directory. A revoked reader got totals after all nodes were restored.

**Cause.** A list with a higher version replaced the current one, whatever it lacked. Nodes kept an uploaded list only in their data directories.

**Fix.** Lists are merged, by the highest generation per holder, on nodes and in the commands; nodes compare a digest beside the version. Refusing a list that lacks an entry was rejected, because that node would then miss later revocations. `revoke` updates the lists in `hosts/`, `cluster status` names outdated nodes, and `revoke --upload` updates them.

**What remains.** A node's installed credentials are read-only under the systemd unit. If every data directory is restored and `hosts/` is not installed again, only the administrator's directory knows the revocation.

**Test.** `RevocationListTest.listFromOldCopyOfAuthorityCannotUndoRevocation`.
