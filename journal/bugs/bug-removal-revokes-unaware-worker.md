# The revocation at a worker's removal lost acknowledged records

Found by an independent, model-run trial of [an earlier fix](bug-access-outlasts-credential.md). No release had it.

**How it showed.** Two paused workers were removed with `--accept-loss`. They resumed, and acknowledged records that were never billed. Two workers that returned on their disks could not deliver their records.

**Cause.** `remove-worker` always revoked the credential. Every member then refused the workers' handshakes, so they learned of neither the removal nor the revocation, and replicated to each other.

**Fix.** The command revokes only a worker that answers that it is leaving or removed, and never with `--accept-loss`. Otherwise it prints the `revoke` command.
A worker that has answered so stays safe after a restart, because each start needs a confirmation of the membership.

**Test.** `SecurityIT.keepsTheCredentialOfAWorkerThatHasNotConfirmedItsRemoval`. It failed with the fix disabled, as did the trial's two scripts before the fix.

**Cost.** With TLS, the removal of an unreachable worker takes 10 s longer.

**Open.** Such a worker keeps its credential until the operator revokes it (`known-bugs/unconfirmed_removal_keeps_credential.py`). Workers that are revoked by hand [now learn of it](bug-revoked-worker-acknowledges.md), but deliver their records only with a new credential.
