# Resent usage is billed under an earlier lookup table after a restore (open)

- **Found by** an independent, model-run test of restores, at commit ffc0377a.
- **Symptom.** During an archive pause, `job load` gave a subscriber another cycle day. After a restore by the documented steps, the rescued usage was billed in another period, without an alarm.
- **Cause.** A restore omits the commands of unarchived batches. Its steps named upgrades, reversals and closes, but no loads.
- **Attempt.** Step 5 now names loads, and `export-records` names each table that a batch after the restored one loads. That is no guard: the archive has no trace of the load, so the restored cluster could only refuse all input until an operator confirms its tables. That would stop the automatic resends after every restore, and was not tried.
  Records from before and after the load also share one export, so one table applies to both.
- **Test.** `known-bugs/restore_bills_under_earlier_table.py`. It also requires the message of `export-records`.
