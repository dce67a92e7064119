# A backup's descriptor could exist without its files

- **Found by** a model-run test of another fix: seed 4 of `BilledRecordsTest` fails at f08619e76.
- **Symptom.** The export chose a backup whose descriptor existed, and one of whose checkpoint files was missing. `archive verify` failed on such a backup, and the deletion of obsolete backups counted it as one of the two that stay.
- **Cause.** A deposed leader, or an aborted backup of the same leader, can create its descriptor after a later backup has deleted its files as obsolete. That the seed took this order was not confirmed.
- **Fix.** Before it deletes files, the leader stores the descriptors that it keeps in `backup-inventories/`. `BackupCatalog` lists no earlier descriptor that the inventory omits and that lacks a file, and the next backup deletes it.
  A lost file of an inventoried backup is still reported. The deletion of backups and retention count only backups whose files are all listed.
- **Rejected.** A check before the descriptor's write leaves the race. Skipping every incomplete backup of an earlier epoch would hide real losses, and miss the aborted backup.
- **What remains.** No inventory covers a deletion by release 0.4.0 until the next backup, which records the descriptor as kept if it is recent or follows a gap. It is then reported like a backup that lost a file; delete it.
- **Test.** Five cases of `BackupCatalogTest`. Four failed without the fix, and the fifth checks that a lost file is reported.
- **Cost.** One write, one deletion and three listings for each backup, and a listing and a read for each reader. The new directory is written at every feature level; release 0.4.0 ignores it.
