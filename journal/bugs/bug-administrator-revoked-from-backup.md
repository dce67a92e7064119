# Revoking the administrator from a backup revoked nothing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The administrator had been revoked once since the backup. `credentials revoke --admin default` in the backup reported success, and the lost machine's credential still worked.

**Cause.** The fix of bug 54 merges the nodes' lists first, but the backup's revoked credential could not read them. The command signed the same generation again.

**Fix.** If no node answered at first and one answers the replacement credential, the command merges the lists and revokes again.

**Test.** `SecurityIT.revokesTheAdministratorFromAnOldCopyOfTheDirectory`.
