# `send --replace` credited the old file, and then billed nothing

- **Found by** independent, model-run tests of credits and of the operator's procedures.
- **Symptom.** A key that `closeBy` had closed, `max_record_age`, a full registry, a small heap or a kill left the totals without either file. After a kill, the period could be reconciled, closed and invoiced.
- **Cause.** The reversal came before the registration and before any check of the job, nothing logged that it had begun, and the lookups held every row.
- **Fix.** The command first runs the current job version's steps on the new rows, and compares the old keys with its bound. It then logs an `UnfinishedReplacement` with the registration, and deletes it at the end.
  Meanwhile `audit reconcile` exits with 1, and the leader refuses a close; `files abandon-replacement` is the way out. A lookup retains ids, and at most 65,536 rows.
- **What remains.** A reject that depends on a lookup table or a total, and an overflow of the reversal, show only afterwards. The first ends with exit code 1 and open rejects; the second stays unfinished.
- **Failed attempt.** Passing on a partition's rows of a batch at once still exhausted a heap of 512 MiB. They now come in pages of 4,096.
- **Tests.** In `regressions/`: `unfinished_replacement_blocks_close.py`, `replace_credits_part_of_closed_file.py`, `replacement_of_old_file_bills_neither_version.py`, `full_registry_leaves_replaced_file_reversed.py`, `replace_exhausts_heap_after_reversal.py`.
- **Cost.** Over 65,536 records, the archive is read three times instead of twice. A new file with a row that the job rejects needs `--allow-rejects`. The command needs the reader's credential, and for an uploaded JAR a leader of this release.
