# Records that no restore had were confirmed as archived

Two independent, model-run tests paused the archive until the cluster released the pause's batches, or moved it to another store. The leader then confirmed those
batches' records, the spools deleted them, and a restore lacked them.

Confirmations used the limit of publication, which passes every batch that the archive has given up. They now also need a backup after the archive's start and its
latest gap (`BackupCoverage`). A new leader reads the latest descriptor, so an election needs no new backup. A restore's claim is no gap; the metadata snapshot
records that in `continuous_batch`, from feature level 5.

A trial patch waited for the regular round of checkpoints, about 30 s. Checkpoints now run at the pace of a full log while confirmations wait, and `backup_overdue`
is raised after a minute. The cost: no confirmation during a long pause, and none after an election until the leader can read the store.

`ArchiveConfirmationTest` shows it.
