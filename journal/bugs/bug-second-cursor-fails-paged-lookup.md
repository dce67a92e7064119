# A second cursor makes a paged lookup fail

**Found by** an independent, model-run trial of the fix for cursors over `find_totals`.

**How it shows.** A `FETCH` fails with SQLSTATE 55000 on a healthy cluster if a later cursor's name occurs in the statement, or if the cursor has `WITH HOLD`. No wrong row is returned.

**Cause.** `visible-batch.sql` finds the statement's cursor by a substring of its text.

**Open, no fix tried.** `REPEATABLE READ` avoids it.

**Test.** `known-bugs/second_cursor_fails_paged_lookup.py`.
