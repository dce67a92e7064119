# `send --replace` kept the earlier file's records that had their own ids

**Found by** an independent, model-run test of the clients and connectors, at f7f4d5c2.

**How it showed.** A named file had records with and without ids. Its replacement exited with 0, and left `uplink_bytes=9015` instead of 15.

**Cause.** The command checked only the new file for ids. The registry describes only the rows without ids, so it reversed only those.

**Fix.** The entry logs `has_own_ids`, also when a registered version gains nothing but such records. `--replace` then refuses, and advises `records reverse --file`.

**Still open** for a file that was last sent below feature level 5. Nothing that the cluster stored relates that file's ids to its name, and refusing every such entry would end `--replace` for all files of release 0.4.0.
Sending the earlier file again at level 5 logs the fact. `known-bugs/replacement_keeps_own_ids_of_level_4.py` shows it.

**Test.** `regressions/replacement_checks_both_files.py`; without the fix, its first replacement exits with 0.

**Cost.** One field, from feature level 5.

**Why it stays open.** Release 0.4.0 stores the same state for a file with both kinds of records as for a file without ids and a separate send of the others. The first must be refused and the second replaced, so for its files no check can be exact.
For this release's `send` at level 4, storing `has_own_ids` passes the script, and 0.4.0 kept the field when it appended to the file. That is an [addition at level 4](bug-additions-at-level-4.md), which the upgrade rules exclude.
