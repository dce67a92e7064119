# A return to the former directories passes for a restart (open)

An independent, model-run trial moved a cluster to copies of its directories, billed more, and returned to the originals while one worker stayed down. Reads showed 10 of 20 records.

**Cause.** The originals keep a valid [`copy-probe`](bug-restored-directories-pass-for-restart.md). By reading, a backup from before feature level 5 has none, and passes too.

**No fix is possible** without giving up a restart with one domain down. Neither the copy nor the moved cluster writes to the originals, so every running node has the same disk and messages as after a plain stop.
Only the stopped worker knows of the later batches.

**Test.** `known-bugs/former_directories_pass_for_restart.py`.

## Other evidence that was considered

These were reasoned through, and not built.

| Evidence | Why it fails |
|---|---|
| The originals' access times show that they were read. | The documented backup of a stopped cluster reads them too, and nothing on them shows whether the copy ever ran. `noatime` records nothing. |
| The moved cluster marks the originals. | It may run on other machines, or after the former disks were detached. |
| The rename of a directory updates its change time. | A return by `mount`, by a symbolic link or on the former machine renames nothing. |
| In a backup without `copy-probe`, change times are later than modification times. | Such a backup runs at level 4, whose messages cannot report a copy. Any earlier `chown` has the same effect. |
