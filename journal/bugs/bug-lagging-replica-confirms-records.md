# After a failover to a lagging replica, confirmed records could not be restored

- **Found by** an independent, model-run test of the operator's tools, at commit f7f4d5c2.
- **Symptom.** The leader wrote a manifest whose predecessor the store had lost. Records were confirmed without an alarm, and `restore` refused the archive.
- **Cause.** `ManifestWriter` checked its position only after an error.
- **Fix.** It reads the previous manifest before each write and with each idle probe. If that is missing or different, publication and confirmations wait with `archive_unavailable`.
- **What remains.** The writes that the store has lost stay lost. The [loss of another object](bug-lost-object-confirms-records.md) has its own check.
- **Test.** `ArchiveIdentityTest.writesNoManifestAfterOneThatTheStoreHasLost`. Without the fix, no alarm appeared.
- **Cost.** One more sequential read before each publication, and a read and a listing for each idle probe; the latency was not measured. A lost last manifest stops publication until it is put back, or the archive is paused or moved.
