# Late rows of a replaced file were billed beside its replacement

- **Found by** independent, model-run tests of credits and of the operator's procedures.
- **Symptom.** Frames in a paused worker's socket, a paused second sender, or the rescued records of a restore added up to 44,001,042,003 bytes for 3.
- **Cause.** A replacement reversed only the ids that were billed at that moment. Nothing in the log closed the others.
- **Fix.** The update that registers the replacement also stores the old stream as `ClosedIds`, and the planner rejects its later rows as `file_reversed`. The command reads the archive again after that batch,
  and reverses until a lookup finds nothing new. `records reverse --file` closes the file's unused ids too. A second sender looks for a successor also without a confirmed publication.
- **Not chosen.** Closing the whole site id. `records reverse --file` also takes a prefix of a growing file, and a file with the ids of a real site, and both must keep their other ids.
- **Tests.** `PlanBuilderTest`, `regressions/overlapping_send_bills_both_files.py`, `regressions/rescued_rows_of_replaced_file_are_billed.py`.
- **Cost.** The planner applies the entries from feature level 5; release 0.4 stores and ignores them. A replacement adds about 500 bytes to the registry.
