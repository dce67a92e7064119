# `restore --credentials` trusted a retired authority again

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** After a rotation during an outage of the store, a restore accepted the credentials from before it. A revoked site could send, and current credentials were refused.
- **Cause.** The restore read only the revocation lists under the saved authorities' prefixes, and the retirement is under the new one's.
- **Fix.** It reads every list, and refuses if one of another authority retires a saved one. It cannot verify that list's signature, so the list can only cause a refusal. During a rotation, coordinators also write their list under the previous authority's prefix, where a restore with only that authority fails on the signature.
- **What remains.** A rotation at feature level 4 writes no retirement, so one that lies wholly within an outage is not detected [until the cluster is finalized](bug-restore-accepts-replaced-authority.md). In `known-bugs/restore_trusts_authority_retired_at_level_4.py`, a revoked site sends to the restored cluster. If the store returns within seconds of the last step, the restore can still refuse.
- **Test.** `regressions/restore_accepts_credentials_from_before_rotation.py`. Without the fix, the restore exited with 0. No test covers the second prefix.
- **Cost.** One more object for each list during a rotation. A damaged list of any authority fails such a restore.
