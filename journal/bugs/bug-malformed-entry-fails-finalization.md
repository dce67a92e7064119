# A malformed registry entry failed every `finalize-upgrade`

- **Found by** a model-run reading of the code, and then reproduced with an entry that release 0.4.0 stored.
- **Symptom.** `cluster finalize-upgrade` raised the level, and then exited with 3 and "invalid protobuf message". The ids of replaced files stayed open, however often it ran. `files list` failed too.
- **Cause.** Both commands parsed every file entry, and release 0.4.0 did not validate them.
- **Fix.** They skip a malformed entry, as the leader's listing of file sites does.
- **Test.** `ReplacementNamesTest`, which failed without the fix. `files list` was checked only in that reproduction.
- **Cost.** None.
