# Open log files grew until the ledger stopped

An independent, model-run stress test found it. With a limit of 2,048 descriptors and small files, a ledger node failed with `Too many open files`, also after a restart.

`RecordLog` kept every retained file open. It now marks finished and recovered files as sealed, and a data directory keeps descriptors for only the 128 most recently used of them.
A file with unsynced writes stays open. The others are opened again without being created, and only if they have the same inode, so a deleted file is still noticed. A failure to open one does not count as a bad sector.

`FileSystemDiskTest.logHoldsABoundedNumberOfDescriptors` shows it, and counted too many descriptors without the fix. On real processes, the ledger node stayed at 274 descriptors instead of passing 1,800.
Cost: one `stat` and one `open` for a read of a file that was not used recently.
