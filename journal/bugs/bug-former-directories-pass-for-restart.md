# A return to the former directories passes for a restart (open)

An independent, model-run trial moved a cluster to copies of its directories, billed more, and returned to the originals while one worker stayed down. Reads showed 10 of 20 records.

**Cause.** The originals keep a valid [`copy-probe`](bug-restored-directories-pass-for-restart.md). By reading, a backup from before feature level 5 has none, and passes too.

**No fix is possible** without giving up a restart with one domain down. Neither the copy nor the moved cluster writes to the originals, so every running node has the same disk and messages as after a plain stop.
Only the stopped worker knows of the later batches.

**Test.** `known-bugs/former_directories_pass_for_restart.py`.
