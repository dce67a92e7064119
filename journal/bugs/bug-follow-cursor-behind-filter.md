# `ledger follow --cursor` passed rows that a filter had only forwarded

A model-run reading of the manual suspected it. In `follow | cat | store`, the last command failed after one of five batches. The next run began at the
fifth, so the copy lacked three.

A read from the pipe counted as proof that the earlier rows were stored, and a filter reads at once.

`follow` now looks up its reader in `/proc`, and refuses `--cursor` if that reader's output is a pipe to a process with the same parent. Watching the
second pipe too would not show the rows in the filter's own buffer.

The cost: `follow | store | logger` is refused as well, and needs a redirection. A reader of another user, or one that forwards or buffers rows by other
means, is not recognized. A pipe carries no acknowledgement, so such a program has to store `ledger_batch` and resume with `--from-batch`.

`AuditIT.followRefusesACursorBehindAFilter` shows it.

An independent, model-run check found that `follow --cursor | store` was refused in a script with `exec > >(tee log)`, because `tee` has the same parent. A reader whose
output is its parent's now counts as the last command. `AuditIT.followRefusesACursorBehindAFilter` covers it.

`regressions/follow_cursor_passes_buffered_rows.py` shows the reader that buffers. No fix is possible: it makes the same reads as one that stores each row, for which the cursor must advance.

A build that never moved the cursor past a row on a pipe passed that script. It was undone: every restart of a correct reader would repeat the whole feed, and fail once its first batch has left the row history.
