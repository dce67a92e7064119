# After the store had lost an object, the cluster confirmed records that no restore reached

- **Found by** an independent, model-run trial of the archive's fixes.
- **Symptom.** The store lost a block file after the latest backup. Later records were confirmed without an alarm, and `restore` refused the archive. A lost file of the audit trail was inherited by every automatic backup of that leader.
- **Cause.** The leader checked only its last manifest.
- **Fix.** Every 5 s, `RestoreObjectChecker` compares the store's listings with the first claim, the latest backup and the later manifests. A missing object raises `archive_incomplete`, holds confirmations, and starts backups that share no file, until one no longer needs it.
  It keeps a digest of the listed block files instead of their keys, so its memory does not grow while backups stall.
- **What remains.** Records are confirmed between the loss and the next check. Like those confirmed before the loss, they are restorable again after that backup. Damaged content shows only in `archive verify`.
- **Rejected.** A check before each confirmation would add several listings to its latency, and a loss just after it has the same result.
- **Tests.** `ArchiveObjectLossTest`, whose case of a block file got no alarm without the fix, and `regressions/store_without_block_file_confirms_records.py`.
- **Cost.** About eight listings and four reads every 5 s, and one more read of each manifest. No publication waits for them.
