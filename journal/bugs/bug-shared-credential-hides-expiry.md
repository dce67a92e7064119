# A renewed credential hid the expiry of its older copy

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two hosts shared a reader's name. One had the renewed file, and no alarm named the other's, which expired in two days.

**Cause.** Every handshake with a later certificate deleted the holder's entry.

**Fix.** An entry stays once the older certificate is used again after a later one.

**Test.** The last step of `SecureClusterSetupTest.namesAnExpiringSiteUntilItPresentsALaterCertificate`.
