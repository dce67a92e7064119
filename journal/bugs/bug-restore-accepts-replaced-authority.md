# `restore --credentials` accepted an authority that an earlier restore had replaced

- **Found by** an independent, model-run test of the operator's tools, at commit 98b8f0a2.
- **Symptom.** A restore without `--credentials` created a new authority. A second restore accepted a copy of the first one: a revoked site could send, and every current client was refused.
- **Cause.** Only a rotation archives the retirement of an authority, and the archived lists have no order.
- **Fix.** From feature level 5, a coordinator writes an empty object `authorities/START-HASH` for its issuer, before the revocation list. A restore refuses if such an object has a later start of validity than the saved issuer. That covers every way of replacing an authority. The error names the object, whose deletion overrides the refusal.
- **Test.** `regressions/restore_accepts_authority_replaced_by_restore.py`. Without the fix, the second restore exited with 0.
- **Cost.** One object for each authority. Once a restored cluster has run with a new authority, returning to the former one needs that deletion.
- **What remains.** A cluster that has only run at level 4 since the replacement has written no such object (`known-bugs/restore_trusts_authority_retired_at_level_4.py`). The order relies on the clock of the machine that created each authority.
