# An appended field failed a running `send --replace` with wrong advice

- **Found by** an independent, model-run test of recent fixes, at commit abb69e8c.
- **Symptom.** The command blamed a valid row for an `ArrayIndexOutOfBoundsException`, and advised `--allow-rejects`. Nothing was changed.
- **Cause.** After the upgrade, the new job version predicted the rejects of rows that were parsed with the earlier schema.
- **Fix.** The command names the upgrade, and asks for a repetition. It does not continue, because the file may have a column for the new field.
- **Test.** `regressions/appended_field_fails_running_replacement.py`, which failed without the fix.
