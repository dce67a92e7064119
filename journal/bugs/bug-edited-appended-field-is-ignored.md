# A value of an appended field in a registered row is ignored

**Found.** An independent, model-run comparison of the manual with the promises of 0.4.0 found it described as behaviour.

**Symptom.** A file without ids had an unknown column. After an upgrade, its billed row got a `surcharge`. `send` exited with 0 and left the total unchanged; 0.4.0 refused such an edit.

**Cause.** [The fix for unchanged files](bug-valid-file-is-refused.md) leaves all later fields of such rows out of the hash. The registry has neither the names nor the values of the unknown columns.

**Why it is open.** A hash of each unknown column would tell an edit from an unchanged file, but changes the registry's format, and was not built. The earlier fix stays: without it, no new row of such a file can be billed under its name.

**Test.** `known-bugs/edited_appended_field_is_ignored.py` is expected to fail, and passes with `--control`.
