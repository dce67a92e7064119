# `send --replace` guessed whether it was a repetition

- **Found by** independent, model-run tests of credits and of the operator's procedures.
- **Symptom.** It billed nothing for an unchanged file whose rows were rejected, or reversed in batches that the archive lacked. Repeated after a restore, it dropped appended rows and undid a credit.
- **Cause.** Equal content without a known reversal counted as a repetition, and anything else as a new replacement.
- **Fix.** An unfinished replacement is in the log. A finished one is recognized by its name: the command that registered the latest name gave an earlier one. Such a repetition reverses none of that file's rows,
  and is refused if rows were appended or reversed since. With the latest name, the file keeps its ids only if the archive shows every row billed.
- **Tests.** In `regressions/`: `replace_ignores_missing_batches.py`, `replace_of_rejected_file_bills_nothing.py`, `restore_step_changes_replaced_files.py`, `replacement_bills_one_version.py`.
- **Cost.** Billing a reversed replacement again needs its latest name, which the refusal prints.

## Two repetitions still dropped appended rows

- **Found by** an independent, model-run test of that fix.
- **Cause.** A replacement that only added rows kept its name, so the name showed no repetition. After an unknown column had become a field, the file's hash matched none of its registered versions.
- **Fix.** A replacement that sends under the name that it was given logs its version, and the refusal offers the next name. The file is also hashed without the columns that its entry ignored.
- **Tests.** `regressions/repeated_appending_replacement_drops_rows.py`, `regressions/repeated_replacement_drops_rows_after_appended_field.py`.
- **Cost.** One registry key for such a name, from feature level 5, and one more pass over the file.
