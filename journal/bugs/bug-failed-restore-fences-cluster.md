# A failed restore fenced the running cluster, and another user's restore fenced nothing

An independent, model-run test of earlier leads found both.

With one damaged block file, `restore` failed after its claim, so neither cluster worked. It now replays the metadata and copies the backup and the known batches
first. Only the batches that arrive in the last moments are copied after the claim. A running cluster can now replace the backup during a copy that takes longer than
`backup_interval_millis`; the restore then fails without a claim, and names `--fence-first`.

A restore as root wrote a claim with mode 0600 that the nodes' user could not read. `DirectoryObjectStore` now gives new files and directories to the store's
owner, and refuses to write if it cannot.

`RestoreTest.namesEachDamagedObjectWithoutAClaim` and `DirectoryObjectStoreTest.givesNewObjectsAndDirectoriesToTheOwnerOfTheStore` show them. A restore now
replays the metadata twice.

## A disk that fills after the claim

An independent, model-run test of the fixes found that the coordinators' snapshots, `cluster.conf` and the host bundles were written after the claim. A disk that filled just then
failed the restore with the former cluster fenced, and the error did not say so.

The configuration and the bundles now precede the claim. The snapshots depend on it, so `SpaceReservation` occupies their size and 1 MiB for each coordinator until then.
If a running cluster takes the next index first, the restore copies that batch before it tries again, up to 16 times. A failure after the claim, as when another program takes the freed space, says that the cluster is fenced.

`regressions/restore_on_full_disk_fences_cluster.py` failed with `archive_fenced` before the fix. The cost is one more write of the snapshots' size.
