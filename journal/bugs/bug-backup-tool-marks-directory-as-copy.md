# Backup tools made a directory count as a copy (partly fixed)

An independent, model-run trial ran `tar --atime-preserve` or `cp -al` on a running cluster. A later power loss with one worker down stopped input, and a crash of two workers raised `input_possibly_lost`.

**Cause.** Both update the change time by which [`CopyDetector`](bug-restored-directories-pass-for-restart.md) recognizes a copy.

**Fix.** A running node compares that time every second, and stores a new one. It does not rewrite the probe, so no concurrent backup lacks the stored time.

**Test.** `regressions/backup_tool_marks_directory_as_copy.py`, which accepted no input without the fix.

**Cost.** One `stat` per second on each coordinator and worker. Files that are restored under a running node are not detected as a copy.

**Open.** The same commands on a stopped node, or in the second before a crash (`known-bugs/backup_tool_marks_stopped_directory_as_copy.py`). They leave the same inode, content and kind of time change as a restore in place.
The detector stays, because a false stop or alarm loses nothing, while an undetected restore loses acknowledged records.
