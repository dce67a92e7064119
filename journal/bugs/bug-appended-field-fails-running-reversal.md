# An appended field failed a running `records reverse`

- **Found by** an independent, model-run test of the core, at commit 98b8f0a2.
- **Symptom.** If `job upgrade` appended an input field during the lookup, the command exited with 2 and "a reversal must have the columns". The record stayed billed.
- **Cause.** The command repeated a refused request with the new version number, but with the earlier version's columns.
- **Fix.** It loads the version that it names, and converts the records to that version's columns. An appended field is 0 or empty, as in a new lookup. `send --replace` uses the same code.
- **Test.** `regressions/appended_field_fails_running_reversal.py`. Without the fix, it exited with 2 and the total stayed 501.
- **Cost.** The command loads the job again after each concurrent upgrade or period close.
