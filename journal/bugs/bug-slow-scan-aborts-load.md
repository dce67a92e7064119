# A load whose checks took over 10 minutes was aborted

A model-run review of the [fix for incomplete loads](bug-070-state-memory-stays-full.md) suspected it. A `job load cycle_days` of 300,000 rows, whose scan of the ledger took 650 s, failed with "another upgrade or load came first".

The leader aborts a load that sends no chunk for 10 minutes, and the scan runs before the last chunk.

The command now sends an empty chunk once a minute while it reads the file, the table or the ledger. One that reads nothing for 10 minutes is still aborted.

`JobClientTest.renewsALoadDuringALongScanOfTheLedger` shows it.
