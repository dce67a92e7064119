# A corrected reject stayed billed after its file was replaced or reversed

- **Found by** independent, model-run tests of credits and of the operator's procedures.
- **Symptom.** A replaced file billed 2,002 bytes for 1,002, whether the reject was corrected before or after the replacement.
- **Cause.** Both commands collected only the file's own ids, and a correction has a derived one.
- **Fix.** `FileIds` follows the derived ids for as long as the cluster has accepted any, reverses those too, and closes the corrections of the rows that are not billed.
  A dismissal would not do, because an earlier export can still be sent. The values of every billed own id are now compared, also of a reversed one, so a file whose conflicting row was billed with `--bill-anyway` is refused instead of reported as reversed.
- **Tests.** `CorrectionIdsTest`, `regressions/replace_keeps_corrected_reject.py`, `regressions/reversed_file_keeps_its_correction.py`.
- **Cost.** Reversing a file with unbilled rows takes one more update of the registry. Later corrections are rejected from feature level 5.
