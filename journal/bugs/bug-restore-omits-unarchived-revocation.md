# A restore omits a revocation that the archive lacks

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** A site was revoked during an outage of the store. After a restore with earlier credentials, it could send again.

**Cause.** `revoke` succeeds once the nodes have the list, and the upload to the archive follows.

**Why it is open.** Neither the archive nor the earlier credentials have the revocation, so the restore cannot know of it. `revoke` could exit with 1 until the archive has the list; that was not built.

**Test.** `known-bugs/restore_omits_unarchived_revocation.py` is expected to fail, and passes with `--control`.
