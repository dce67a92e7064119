# Files that were deleted under a running node still counted as copies

An independent, model-run test of failures that other systems have had found it. After `rm *` in three running nodes' data directories, `fully_replicated` stayed true, and the worker's next start was refused for a missing identity file.

The nodes wrote, synced and scrubbed through open descriptors, so nothing noticed. The worker created its `history` file again, and a directory with files but no identity is refused.

Every second, a node now checks that its lock file and each open file are still in the directory under the same inode. If one is not, it writes its identity file again and stops with 70; the next start repairs the loss like any other.
For up to a second, the deleted copies still count.

`DirectoryMonitorTest` shows it.
