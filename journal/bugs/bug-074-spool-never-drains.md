# A spool never drained

An independent, model-run test of the clients found three causes.

A write to a full disk halted the client, and delivery with it. Writes now wait while less than 256 KiB would stay free, and the status and the log say so.

On a slow link, each run resent a large file from its start, because only a file's deletion recorded progress. The state now has each file's acknowledged prefix.

`tally spool status` as root created files that the agent could not open. Inspection now changes nothing, and `--remove` refuses another user than the owner.

`SpoolTest.holdsWritesWhileDiskIsFull`, `SpoolTest.resendsNoAcknowledgedFrameAfterRestart` and `SpoolAccidentTest.inspectionLeavesTheFilesUnchanged` show it.

An independent, model-run check found that the wait never ended on ramfs, which reports a size of 0. Such a file system now counts as unlimited, also for nodes. `FileSystemDiskTest` shows it.
