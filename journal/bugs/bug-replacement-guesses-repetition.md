# `send --replace` guessed whether it was a repetition

- **Found by** independent, model-run tests of credits and of the operator's procedures.
- **Symptom.** It billed nothing for an unchanged file whose rows were rejected, or reversed in batches that the archive lacked. Repeated after a restore, it dropped appended rows and undid a credit.
- **Cause.** Equal content without a known reversal counted as a repetition, and anything else as a new replacement.
- **Fix.** An unfinished replacement is in the log. A finished one is recognized by its name: the command that registered the latest name gave an earlier one. Such a repetition reverses none of that file's rows,
  and is refused if rows were appended or reversed since. With the latest name, the file keeps its ids only if the archive shows every row billed.
- **Tests.** In `regressions/`: `replace_ignores_missing_batches.py`, `replace_of_rejected_file_bills_nothing.py`, `restore_step_changes_replaced_files.py`, `replacement_bills_one_version.py`.
- **Cost.** Billing a reversed replacement again needs its latest name, which the refusal prints.
