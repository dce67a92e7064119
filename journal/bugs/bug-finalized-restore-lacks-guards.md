# A cluster that was restored at level 4 and then finalized lacked the guards of a restore

- **Found by** an independent, model-run test of restores, at commit ffc0377a.
- **Symptom.** Before `dismiss-loss`, the finalized cluster dropped a field that an omitted upgrade had appended (40 billed of 50), and billed posted corrections beside their resent originals (201 for 101).
- **Cause.** Both guards read `restore_loss_number`, which a restore logs only at feature level 5.
- **Fix.** At level 5, a latest loss that names no worker counts as a restore's. Only a restore logs such a loss. A later loss of disks logs that number, so it does not end the guards. No format changes.
- **Test.** `WorkerDiskStateTest`, `regressions/finalized_restore_drops_appended_field.py` and `regressions/finalized_restore_bills_posted_corrections.py`. Both scripts failed without the fix. No test covers the later loss of disks.
- **Cost.** `dismiss-loss --schema-only` logs nothing at level 4, so it must be repeated after the finalization. The refusal names it.
- **What remains**, from reading and not run. A loss of disks between the restore and the finalization hides the restore.
